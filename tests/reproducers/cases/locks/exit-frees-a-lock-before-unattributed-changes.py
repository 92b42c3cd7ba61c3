"""A program that exits with an `fcntl` lock file held keeps it until its stores to a mapping, truncations, holes and `copy_file_range` calls are committed.

That is so even if it inherited the file's descriptor, or has closed it or a duplicate. The control is `flock`.
"""
import fcntl
import os

from lock_files import WAITER, start

HOLDER = """
import ctypes, fcntl, os, sys
from mmap import MAP_SHARED, PROT_WRITE
place, elsewhere, family, change, descriptor, inherited = sys.argv[1:]
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
lock = os.open(f"{place}/lock", os.O_RDWR | os.O_CREAT)
getattr(fcntl, family)(lock, fcntl.LOCK_EX)
# The close of this file, on another mount, comes between those of the other two, and takes a while.
os.write(os.open(f"{elsewhere}/output", os.O_WRONLY | os.O_CREAT), b"text")
data = int(inherited) if descriptor == "inherited" else os.open(f"{place}/data", os.O_RDWR)
if descriptor == "duplicated":
    os.close(os.dup(data))
if change == "mapping":
    pages = libc.mmap(None, 3, PROT_WRITE, MAP_SHARED, data, 0)
    if descriptor == "closed":
        os.close(data)
    ctypes.memmove(pages, b"new", 3)
elif change == "truncation":
    os.ftruncate(data, 1)
elif change == "hole":
    punch_and_keep_size = 3
    assert libc.fallocate(data, punch_and_keep_size, ctypes.c_long(0), ctypes.c_long(2)) == 0
else:
    os.copy_file_range(os.open(f"{place}/source", os.O_RDONLY), data, 3)
print(flush=True)
sys.stdin.read()
os._exit(0)
"""
OUTCOMES = {"mapping": b"new", "truncation": b"o", "hole": b"\0\0d", "copy": b"new"}


def run(rig):
    rig.start(latency="100")
    a, b, c = map(rig.mount, "abc")
    (a / "source").write_text("new")

    def is_handed_over(family, change, descriptor):
        (a / "data").write_text("old")
        waiter = start(WAITER, b, family)
        with open(a / "data", "r+") as data:
            high = fcntl.fcntl(data, fcntl.F_DUPFD_CLOEXEC, 100)
        holder = start(HOLDER, a, c, family, change, descriptor, high, pass_fds=[high] if descriptor == "inherited" else [])
        waiter.stdin.write(b"\n")
        assert waiter.stdout.readline()
        holder.communicate()
        found, _ = waiter.communicate()
        os.close(high)
        assert waiter.returncode == 0
        return found == OUTCOMES[change]

    for change in OUTCOMES:
        assert is_handed_over("flock", change, "inherited"), "the control failed"
    for change in OUTCOMES:
        for descriptor in ["own", "inherited", "duplicated"] + ["closed"] * (change == "mapping"):
            rig.expect(is_handed_over("lockf", change, descriptor), f"the next holder found the old bytes ({change}, {descriptor})")
