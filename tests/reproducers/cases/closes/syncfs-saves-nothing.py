"""`syncfs` saves what has been written to a file that is still open."""
import ctypes
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "f").write_bytes(b"old")
    file = os.open(a / "f", os.O_WRONLY)
    os.write(file, b"new")
    assert ctypes.CDLL(None).syncfs(file) == 0
    rig.kill("a")
    found = (b / "f").read_bytes()
    rig.expect(found == b"new", f"the file has {found}")
