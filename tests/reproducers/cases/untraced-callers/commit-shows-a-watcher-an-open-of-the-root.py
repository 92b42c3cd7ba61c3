"""A watch on a mount's root hears no open or close when the daemon commits an unseen write for another mount."""
import contextlib
import ctypes
import os
import time

OPEN, CLOSE_NOWRITE = 0x20, 0x10


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b")
    (a / "d").mkdir()
    written = os.open(a / "d/f", os.O_WRONLY | os.O_CREAT)
    time.sleep(2)
    libc = ctypes.CDLL(None)
    watch = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watch, os.fsencode(a), OPEN | CLOSE_NOWRITE) > 0
    time.sleep(1)
    synced = os.open(b / "d/f", os.O_RDONLY)
    for _ in range(10):
        os.write(written, b"n" * 5000), os.fsync(synced)
        time.sleep(0.1)
    with contextlib.suppress(BlockingIOError):
        rig.expect(False, f"the root's watch heard {len(os.read(watch, 65536)) // 16} opens and closes")
