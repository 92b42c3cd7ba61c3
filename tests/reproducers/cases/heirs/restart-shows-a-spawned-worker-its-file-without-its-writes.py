"""After a kill has lost a server's writes, a worker that was started with `exec` and had read them is not shown the file without them. CONTROL=1 kills nothing."""
import os
import signal
import subprocess
import sys
import time

WORKER = """
import errno, os, sys
while os.read(0, 1):
    try:
        print(os.pread(os.open(sys.argv[1], os.O_RDONLY), 99, 0).decode(), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


def run(rig):
    def look():
        worker.stdin.write(b"\n")
        return worker.stdout.readline().decode().strip()

    rig.start(latency="2")
    (table := rig.mount("a", "--restart") / "table").write_bytes(b"saved")
    worker = subprocess.Popen([sys.executable, "-c", WORKER, table], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    os.pwrite(os.open(table, os.O_RDWR), b" and more", 5)
    assert look() == "saved and more"
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
        while rig.alive("a"):
            time.sleep(0.01)
    seen = look()
    rig.expect(seen in ("saved and more", "EIO"), f"the worker read 'saved and more', and then {seen!r}")
