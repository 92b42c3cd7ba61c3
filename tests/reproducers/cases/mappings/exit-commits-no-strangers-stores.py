"""A program that exits with a lock held commits the stores that have been written back, whoever made them, but none that are part of another's rewrite.

One that holds no lock commits none.
"""
from lock_files import start

MAPPER = """
import ctypes, fcntl, os, sys
from mmap import MAP_SHARED, PROT_WRITE
place, child = sys.argv[1:]
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
stored, tell = os.pipe()
if child != "none" and not os.fork():
    lock = os.open(f"{place}/lock", os.O_RDWR)
    os.setuid(1000 if child == "stranger" else 0)
    fcntl.lockf(lock, fcntl.LOCK_EX)
    os.read(stored, 1)
    os._exit(0)
data = os.open(f"{place}/data", os.O_RDWR | os.O_TRUNC * (child == "rewrite"))
os.ftruncate(data, 3)
pages = libc.mmap(None, 3, PROT_WRITE, MAP_SHARED, data, 0)
ctypes.memmove(pages, b"n", 1)
libc.munmap(ctypes.c_void_p(pages), 3)
if child != "none":
    os.write(tell, b".")
    os.wait()
print(flush=True)
sys.stdin.read()
"""
LOCKER = """
import fcntl, os, sys
fcntl.lockf(os.open(f"{sys.argv[1]}/lock", os.O_RDWR), fcntl.LOCK_EX)
print(flush=True)
os._exit(0)
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "lock").touch()
    for child in "none", "stranger", "rewrite":
        (a / "data").write_text("old")
        mapper = start(MAPPER, a, child)
        if child == "none":
            start(LOCKER.replace("LOCK_EX", "LOCK_UN"), a).wait()
            rig.expect((b / "data").read_text() == "old", "an exit that ended no lock published stores")
        start(LOCKER, a).wait()
        found = (b / "data").read_text()
        mapper.communicate()
        rig.expect(found == ("old" if child == "rewrite" else "nld"), f"after an exit, another mount has {found!r} ({child})")
