"""While a daemon is being replaced, another mount's fsync succeeds without what was stored to a mapping there. A rename or a chmod does the same.

Kind: wrong-answer
Promise: 301, 1 and 20.
Cause: `Registration::inherit` does not bring back `is_mapped`, so the heir's join strikes the mapping off the register and ends the other mount's wait.
The heir has the dirty pages written back only later.
Possible fix: keep `is_mapped` and `stored` in the estate, and answer no question until the handles are inherited.
"""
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
