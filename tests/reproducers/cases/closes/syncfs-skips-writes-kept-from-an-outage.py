"""In an outage, `syncfs` does not succeed while an ended program's writes are unsaved."""
import ctypes
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
os.write(file, b"new")
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def run(rig):
    libc = ctypes.CDLL(None, use_errno=True)
    rig.start()
    a = rig.mount("a")
    assert f"{a} fuseblk" in open("/proc/self/mounts").read(), "the mount has no loop device"  # noqa: SIM115
    (a / "f").write_bytes(b"old")
    root = os.open(a, os.O_RDONLY)
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    rig.control(down=True)
    time.sleep(4)
    if not CONTROL:  # The control's writer stays, with its file open.
        writer.stdin.close()
        assert writer.wait() == 0
    began = time.monotonic()
    has_synced = libc.syncfs(root) == 0
    took = time.monotonic() - began
    rig.kill("a")
    rig.control(down=False)
    found = (rig.mount("b") / "f").read_bytes()
    print(has_synced, took, found)
    rig.expect(not has_synced or found == b"new",
               f"the writer ended with status 0 and syncfs succeeded in {took:.2f} s with the store down, but after a crash the file has {found}")
