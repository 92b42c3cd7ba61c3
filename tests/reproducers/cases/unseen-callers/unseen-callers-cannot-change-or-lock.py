"""A caller outside the daemon's pid namespace gets EPERM for every kind of change and lock, and changes nothing. The log says why, once.

The control makes each call on a mount whose daemon sees it.
"""
import errno
import fcntl
import os
import socket
import stat
import struct

from rig import sh

WHOLE_FILE = struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0)


def reading(top):
    return os.open(top / "file", os.O_RDONLY)


CALLS = {
    "create": lambda top: os.open(top / "new", os.O_RDONLY | os.O_CREAT),
    "open to write": lambda top: os.open(top / "file", os.O_WRONLY),
    "open to read and write": lambda top: os.open(top / "file", os.O_RDWR),
    "open to truncate": lambda top: os.open(top / "file", os.O_RDONLY | os.O_TRUNC),
    "mkdir": lambda top: (top / "new").mkdir(),
    "mkfifo": lambda top: os.mkfifo(top / "new"),
    "mknod": lambda top: os.mknod(top / "new", stat.S_IFREG),
    "bind": lambda top: socket.socket(socket.AF_UNIX).bind(f"/proc/self/fd/{os.open(top, os.O_PATH)}/new"),
    "symlink": lambda top: (top / "new").symlink_to("file"),
    "link": lambda top: os.link(top / "file", top / "new"),
    "unlink": lambda top: (top / "file").unlink(),
    "rmdir": lambda top: (top / "directory").rmdir(),
    "rename": lambda top: (top / "file").rename(top / "new"),
    "move a directory": lambda top: (top / "directory").rename(top.parent / f"{top.name} moved"),
    "truncate": lambda top: os.truncate(top / "file", 1),
    "chmod": lambda top: (top / "file").chmod(0o600),
    "fchown": lambda top: os.chown(reading(top), 1000, 1000),
    "touch": lambda top: os.utime(top / "directory"),
    "setxattr": lambda top: os.setxattr(top / "file", "user.new", b""),
    "removexattr": lambda top: os.removexattr(top / "file", "user.old"),
    "flock": lambda top: fcntl.flock(reading(top), fcntl.LOCK_EX),
    "flock without waiting": lambda top: fcntl.flock(reading(top), fcntl.LOCK_SH | fcntl.LOCK_NB),
    "lockf": lambda top: fcntl.lockf(reading(top), fcntl.LOCK_SH),
    "lock an open file": lambda top: fcntl.fcntl(reading(top), fcntl.F_OFD_SETLK, WHOLE_FILE),
}


def error_of(call, top):
    try:
        call(top)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def prepare(top):
    (top / "directory").mkdir(parents=True)
    (top / "file").write_text("old")
    os.setxattr(top / "file", "user.old", b"")


def describe(top):
    return sh("find", top, "-printf", r"%p %y %m %U %s %n %T@ %C@\n"), (top / "file").read_text(), os.listxattr(top / "file")


def run(rig):
    rig.start(latency="5")
    seen, unseen = rig.mount("seen"), rig.mount("unseen", prefix=rig.container())
    prepare(seen / "kept")
    before = describe(seen / "kept")
    for name, call in CALLS.items():
        prepare(seen / name)
        assert not error_of(call, seen / name), f"the control of {name} failed"
        error = error_of(call, unseen / "kept")
        rig.expect(error == "EPERM", f"{name} gave {error}")
    rig.expect(rig.tarn("rebuildable", unseen / "kept").returncode != 0, "a directory was marked as rebuildable")
    rig.expect(describe(seen / "kept") == before, "a refused call has changed something")
    fcntl.flock(reading(seen / "kept"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    rig.expect(rig.log("unseen").count("hostPID") == 1, "the log does not give the remedy just once")
