"""Every call that commits a file commits the stores that are still in the kernel's dirty pages too.

A rename fails if the quota refuses those, and leaves the old file. Another process's change of attributes commits no half of a rewrite,
unless it grants something.
"""
import errno
import fcntl
import mmap
import os
import subprocess
import sys

SIZE = 1 << 16
OLD, NEW = b"o" * SIZE, b"n" * SIZE
CALLS = {
    "link": lambda fd, path: os.link(path, f"{path}.link"),
    "flock": lambda fd, path: fcntl.flock(fd, fcntl.LOCK_UN),
    "lockf": lambda fd, path: fcntl.lockf(fd, fcntl.LOCK_UN),
    "downgrade": lambda fd, path: fcntl.lockf(fd, fcntl.LOCK_SH),
    "chmod": lambda fd, path: os.fchmod(fd, 0o755),
    "setxattr": lambda fd, path: os.setxattr(fd, "user.sum", b"new"),
}
BYSTANDER = "import os, sys; input(); [(os.utime(sys.argv[1], (n, n)), os.chmod(sys.argv[1], mode)) for n, mode in ((1, 0o640), (3, 0o600))]"


def run(rig):
    rig.start("--quota", "100MB")
    b, a = rig.mount("b"), rig.mount("a")
    for name, call in CALLS.items():
        (a / name).write_bytes(OLD)
        with open(a / name, "r+b", 0) as file, mmap.mmap(file.fileno(), 0) as pages:
            fcntl.flock(file, fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_EX)
            pages[:] = NEW
            call(file.fileno(), a / name)
            rig.expect((b / name).read_bytes() == NEW, f"another mount read the old bytes after {name}")

    (a / "rewritten").write_bytes(OLD)
    bystander = subprocess.Popen([sys.executable, "-c", BYSTANDER, a / "rewritten"], stdin=subprocess.PIPE)
    with open(a / "rewritten", "w+b", 0) as file:
        file.truncate(SIZE)
        with mmap.mmap(file.fileno(), 0) as pages:
            pages[:4] = b"half"
            bystander.communicate(b"\n")
            rig.expect((b / "rewritten").read_bytes() == OLD, "a bystander committed half of a rewrite")
            pages[:] = NEW
            os.utime(file.fileno(), (7, 7))
    rig.expect((b / "rewritten").stat().st_mtime == 7, "a rewrite lost its chosen time")

    with open(a / "rewritten", "w+b", 0) as file:
        file.truncate(SIZE)
        with mmap.mmap(file.fileno(), 0) as pages:
            pages[:] = NEW
            os.fchmod(file.fileno(), 0o644)
            rig.expect((b / "rewritten").read_bytes() == NEW, "a mode that grants something committed a rewrite without its stores")

    rig.tarn("quota", rig.url, "3MB", check=True)
    with open(a / "refused", "w+b", 0) as file:
        file.truncate(8 << 20)
        with mmap.mmap(file.fileno(), 0) as pages:
            pages[:] = b"r" * len(pages)
            try:
                os.rename(a / "refused", a / "rewritten")
            except OSError as error:
                assert error.errno == errno.EDQUOT
            rig.expect((b / "rewritten").read_bytes() == NEW, "a file whose stores were refused replaced another")
            try:
                os.fsync(file.fileno())
            except OSError as error:
                assert error.errno == errno.EDQUOT
