"""One user keeps hundreds of directories locked with stalled listings, under a daemon that may not trace its callers."""
import contextlib
import ctypes
import mmap
import os
import signal
import threading
import time

DIRECTORIES = 600
libc = ctypes.CDLL(None)


def start(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)
    thread = threading.Thread(target=quietly, daemon=True)
    thread.start()
    return thread


def save_beside_stalled_listings(rig, prepare, provoke):
    """Expects that another user can still save and read a file.

    The user calls prepare(directory) to make each, and provoke(here, there) with its paths on both mounts once it is locked."""
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    rig.tarn("create", "s3://b/slow", check=True)
    (rig.mount("maker", url="s3://b/slow") / "page").write_bytes(bytes(4096))
    rig.umount("maker")
    slow = rig.mount("slow", url="s3://b/slow")
    a.chmod(0o1777)
    (a / "file").write_bytes(b"old")
    with open(a / "file", "rb") as file:
        mapped = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    assert mapped[:] == b"old"
    with open(slow / "page", "rb") as page:
        buffer = mmap.mmap(page.fileno(), 0, access=mmap.ACCESS_COPY)
    rig.pause("slow")
    done, tell = os.pipe()
    if not (user := os.fork()):
        os.setgroups([]), os.setgid(1000), os.setuid(1000)
        directories = [a / str(number) for number in range(DIRECTORIES)]
        for directory in directories:
            prepare(directory)
        time.sleep(2)
        for directory in directories:
            start(libc.getdents64, os.open(directory, os.O_RDONLY), ctypes.byref(ctypes.c_char.from_buffer(buffer)), 4096)
        time.sleep(0.5)
        for directory in directories:
            provoke(directory, b / directory.name)
        os.write(tell, b"y")
        time.sleep(600)
    os.close(tell)
    assert os.read(done, 1) == b"y"
    time.sleep(5)
    seen = []
    def change():
        (b / "file").write_bytes(b"newer")
        seen.append((a / "file").read_bytes())
    start(change).join(20)
    rig.expect(seen == [b"newer"], "another user's file could not be saved and read within 20 s")
    rig.kill("slow")
    os.kill(user, signal.SIGKILL)
