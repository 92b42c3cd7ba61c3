"""SIGTERM commits the writes of a program that has extended its file with `ftruncate`."""
import os
import signal
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"first ")
    file = os.open(a / "file", os.O_WRONLY)
    if os.environ.get("CONTROL"):
        os.posix_fallocate(file, 0, 12)
    else:
        os.ftruncate(file, 12)
    os.pwrite(file, b"second", 6)
    os.kill(rig.pids["a"], signal.SIGTERM)
    while rig.alive("a"):
        time.sleep(0.05)
    found = (b / "file").read_bytes()
    rig.expect(found == b"first second", f"after SIGTERM the file holds {found}")
