"""A user's bytes are never committed into a program that another mount has made privileged since they were written.

Root cannot have seen those bytes. But a privilege that is given on the writer's own mount, after the write, stays, as `cp -p` needs.
"""
import os
import stat
import struct

NET_RAW = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)
CHANGES = {
    "write": lambda file: os.pwrite(file, b"replaced", 0),
    "truncate": lambda file: os.ftruncate(file, 3),
    "fallocate": lambda file: os.posix_fallocate(file, 0, 99),
    "copy": lambda file: os.copy_file_range(file, file, 4, 0, 4),
}


def privileges_left(here, there, change):
    os.seteuid(1000)
    file = os.open(here, os.O_CREAT | os.O_RDWR)
    os.write(file, b"reviewed"), os.fsync(file)
    change(file)
    os.seteuid(0)
    os.chown(there, 0, 0), there.chmod(0o6755), os.setxattr(there, "security.capability", NET_RAW)
    os.close(file)
    return there.stat().st_mode & (stat.S_ISUID | stat.S_ISGID), os.listxattr(there)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    a.chmod(0o1777)
    for name, change in CHANGES.items():
        left = privileges_left(a / f"own-{name}", a / f"own-{name}", change)
        rig.expect(left == (0o6000, ["security.capability"]), f"{name}: a file lost privileges that it was given afterwards")
        left = privileges_left(a / name, b / name, change)
        rig.expect(left == (0, []), f"{name}: a user's change was committed into a privileged program")
