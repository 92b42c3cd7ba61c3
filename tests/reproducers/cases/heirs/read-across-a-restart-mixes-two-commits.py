"""A `read` of over 1 MiB shows one commit, even if a daemon with `--restart` is killed while it is under way."""
import os
import signal
import subprocess
import threading
import time

SIZE = 16 << 20
# Each commit stamps the file's first and last bytes with one number.
WRITER = """
import itertools, os, sys
for number in itertools.count(1):
    file = os.open(sys.argv[1], os.O_WRONLY)
    for at in 0, int(sys.argv[2]) - 8:
        os.pwrite(file, b"%8d" % number, at)
    os.close(file)
"""


def run(rig):
    rig.start(latency="2")
    there, here = rig.mount("there"), rig.mount("here", "--restart")
    (there / "file").write_bytes(b"       0" * (SIZE // 8))
    subprocess.Popen(["python3", "-c", WRITER, there / "file", str(SIZE)])
    file, mixed, reads = os.open(here / "file", os.O_RDONLY), [], [0]

    def read():
        while True:
            seen = os.pread(file, SIZE, 0)
            reads[0] += 1
            if len(seen) == SIZE and seen[:8] != seen[-8:]:
                mixed.append((int(seen[:8]), int(seen[-8:])))

    threading.Thread(target=read, daemon=True).start()
    for _ in range(10):
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            os.kill(int(pid := (rig.home / "here.pid").read_text()), signal.SIGKILL)
            while (rig.home / "here.pid").read_text() in (pid, ""):
                time.sleep(0.05)
    assert reads[0] > 10
    rig.expect(not mixed, f"in 10 restarts, {len(mixed)} plain reads began with one commit and ended with another: {mixed[:3]}")
