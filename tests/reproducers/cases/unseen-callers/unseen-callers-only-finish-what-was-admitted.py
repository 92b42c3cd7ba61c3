"""A descriptor that a program in the daemon's pid namespace has sent out of it takes no write and no lock there.

But what the kernel holds already is never refused: the first program's writes and stores to a mapping are saved by the unseen
caller's `msync`, `fsync` and `close`, and its lock is given up by that caller's unlock.
"""
import errno
import fcntl
import mmap
import os
import socket
import subprocess
import sys
import time

SENDER = """
import fcntl, os, socket, sys
files = [os.open(f"{sys.argv[1]}/{name}", int(flags)) for name, flags in zip(sys.argv[2::2], sys.argv[3::2])]
fcntl.flock(files[0], fcntl.LOCK_EX)
socket.send_fds(socket.socket(fileno=os.dup(0)), [b"."], files)
os.read(0, 1)
os.pwrite(files[0], b"seen", 0)
os.write(0, b".")
os.read(0, 1)
"""
FLAGS = {"plain": os.O_RDWR, "appending": os.O_WRONLY | os.O_APPEND, "synchronous": os.O_WRONLY | os.O_DSYNC}
OLD = b"the old bytes"


def is_locked(path):
    with open(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def run(rig):
    rig.start(latency="5")
    container = rig.container()
    there, here = rig.mount("there"), rig.mount("here", prefix=container)
    for name in *FLAGS, "source":
        (there / name).write_bytes(OLD)
    ours, theirs = socket.socketpair()
    subprocess.Popen([*container, sys.executable, "-c", SENDER, here, *(str(word) for pair in FLAGS.items() for word in pair)], stdin=theirs)
    files = dict(zip(FLAGS, socket.recv_fds(ours, 1, len(FLAGS))[1]))
    plain, source = files["plain"], os.open(here / "source", os.O_RDONLY)
    calls = {f"a {name} write": lambda file=file: os.write(file, b"refused") for name, file in files.items()} | {
        "ftruncate": lambda: os.ftruncate(plain, 1),
        "fallocate": lambda: os.posix_fallocate(plain, 0, 100),
        "copy_file_range": lambda: os.copy_file_range(source, plain, 3, 4, 0),
        "sendfile": lambda: os.sendfile(plain, source, 4, 3),
        "lockf": lambda: fcntl.lockf(plain, fcntl.LOCK_EX),
    }
    views = {name: mmap.mmap(os.open(here / name, os.O_RDONLY), 0, prot=mmap.PROT_READ) for name in FLAGS}
    assert all(view[:] == OLD for view in views.values())
    for name, call in calls.items():
        try:
            call()
            rig.expect(False, f"{name} succeeded")
        except OSError as error:
            rig.expect(error.errno == errno.EPERM, f"{name} gave {error.strerror}")
    # The kernel copies a synchronous write into its pages before it asks, and those can be dropped only after the reply.
    deadline = time.monotonic() + 10
    while views["synchronous"][:] != OLD and time.monotonic() < deadline:
        time.sleep(0.01)
    for name, file in files.items():
        os.fsync(file)
        shown = (here / name).read_bytes(), (there / name).read_bytes(), views[name][:]
        rig.expect(shown == (OLD,) * 3, f"after the refusals, the {name} file shows {shown}")

    ours.send(b"."), ours.recv(1)
    os.close(os.dup(plain))
    rig.expect((there / "plain").read_bytes() == b"seenold bytes", "a close did not save another program's write")
    pages = mmap.mmap(plain, 0)
    pages[8:] = b"pages"
    pages.flush()
    rig.expect((there / "plain").read_bytes() == b"seenold pages", "msync did not save a store")
    assert is_locked(there / "plain")
    fcntl.flock(plain, fcntl.LOCK_UN)
    rig.expect(not is_locked(there / "plain"), "the unlock did nothing")
