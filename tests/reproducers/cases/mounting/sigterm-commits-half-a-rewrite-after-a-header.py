"""At SIGTERM, a file that has been cut back to its header and is being written again keeps its old bytes."""
import os
import signal
import time

HEADER, ROWS = b"name,sum\n", b"ann,1\nbob,2\n"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "table").write_bytes(HEADER + ROWS)
    file, kept = os.open(a / "table", os.O_RDWR), 0 if os.environ.get("CONTROL") else len(HEADER)
    os.ftruncate(file, kept)
    os.pwrite(file, b"ann,", kept)
    os.kill(rig.pids["a"], signal.SIGTERM)
    while rig.alive("a"):
        time.sleep(0.05)
    found = (b / "table").read_bytes()
    rig.expect(found == HEADER + ROWS, f"after SIGTERM the file holds {found}")
