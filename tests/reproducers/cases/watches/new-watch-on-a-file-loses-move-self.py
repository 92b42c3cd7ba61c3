"""A watch that has just been added to a file gets MOVE_SELF for another mount's rename, though the file's directory was watched already."""
import ctypes
import os
import random
import time

DELETE_SELF, MOVE_SELF = 0x400, 0x800
FILES = 60


def run(rig):
    rig.start(latency="20")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "other").mkdir()
    for number in range(FILES):
        (a / f"file{number}").write_text("x")
    libc = ctypes.CDLL(None)
    watches = libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
    assert libc.inotify_add_watch(watches, bytes(b / "other" if os.environ.get("CONTROL") else b), DELETE_SELF) > 0
    time.sleep(2)
    directory, unheard = os.open(a, os.O_RDONLY), set()
    for number in range(FILES):
        unheard.add(libc.inotify_add_watch(watches, bytes(b / f"file{number}"), MOVE_SELF))
        (a / f"file{number}").rename(a / f"moved{number}")
        os.fsync(directory)
        time.sleep(0.3 + random.random() / 5)
    time.sleep(5)
    events = open(watches, "rb", 0).read(1 << 20) or b""  # noqa: SIM115
    unheard -= {int.from_bytes(events[at:at + 4], "little") for at in range(0, len(events), 16)}
    rig.expect(not unheard, f"{len(unheard)} of {FILES} watches got no MOVE_SELF")
