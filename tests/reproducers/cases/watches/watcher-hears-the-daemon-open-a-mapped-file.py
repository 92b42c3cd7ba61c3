"""A watcher hears one open and one close of a file that a program has mapped for some seconds, and nothing of the daemon's own descriptor."""
import contextlib
import ctypes
import mmap
import os
import struct
import time

from processes import descriptors, threads

OPEN, CLOSE_NOWRITE = 0x20, 0x10


def run(rig):
    rig.start(latency="2")
    a, libc = rig.mount("a"), ctypes.CDLL(None)
    (a / "file").write_bytes(b"o")
    file = os.open(a / "file", os.O_RDONLY)
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watcher, bytes(a / "file"), OPEN | CLOSE_NOWRITE) > 0

    def is_kept():
        for link in (link for thread in threads(rig.pids["a"]) for link in descriptors(thread)):
            with contextlib.suppress(OSError):
                if os.readlink(link) == "/file" and not int((link.parents[1] / "fdinfo" / link.name).read_text().split()[3], 8) & os.O_PATH:
                    return True
        return False

    def await_kept(wanted):
        while True:
            with contextlib.suppress(OSError):
                if is_kept() == wanted:
                    return
            time.sleep(0.1)

    def heard():
        """Two like events in a row would be merged, so each step reads its own."""
        with contextlib.suppress(BlockingIOError):
            return [mask for _, mask, _, _ in struct.iter_unpack("iIII", os.read(watcher, 4096))]
        return []

    with mmap.mmap(file, 0, prot=mmap.PROT_READ) as pages:
        assert pages[:] == b"o"
        await_kept(True)
        rig.expect(not (events := heard()), f"the watcher heard {events} while the file was only mapped")
    os.close(file)
    rig.expect((events := heard()) == [CLOSE_NOWRITE], f"the watcher heard {events} at the close")
    await_kept(False)
    rig.expect(not (events := heard()), f"the watcher heard {events} after the close")
