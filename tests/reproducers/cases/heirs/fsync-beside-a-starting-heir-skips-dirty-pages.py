"""While a daemon is replaced, another mount's fsync, rename or chmod waits for what was stored to a mapping there."""
import contextlib
import os
import signal
import subprocess

CONTROL = os.environ.get("CONTROL") == "1"
STORER = """
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
pages[:] = b"new"
print()
sys.stdin.read()
"""


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "file").write_text("old")
    storer = subprocess.Popen(["python3", "-uc", STORER, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    storer.stdout.readline()
    file = os.open(b / "file", os.O_RDONLY)
    if not CONTROL:
        os.kill(rig.pids["a"], signal.SIGKILL)
    with contextlib.suppress(OSError):
        os.fsync(file)
        found = os.read(file, 3)
        rig.expect(found == b"new", f"the fsync succeeded, and the file holds {found!r}")
