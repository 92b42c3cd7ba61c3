"""If a mount removes a name just after another has made it, the last event that its watchers get is DELETE."""
import ctypes
import os
import struct
import time

CREATE, DELETE = 0x100, 0x200
JOBS = 60


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    log = open(a / "log", "ab", 0)  # noqa: SIM115
    tail = open(b / "log")  # noqa: SIM115
    libc = ctypes.CDLL(None)
    watches = libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
    assert libc.inotify_add_watch(watches, bytes(b), CREATE | DELETE) > 0
    time.sleep(2)
    for number in range(JOBS):
        (a / f"job{number}").mkdir()
        log.write(b"made one\n")
        os.fsync(log.fileno())
        if not os.environ.get("CONTROL"):
            time.sleep(0.03 + number * 0.002)
            (b / f"job{number}").rmdir()
        time.sleep(0.15)
    time.sleep(4)
    for left in b.glob("job*"):
        left.rmdir()
    time.sleep(4)
    events, last = os.read(watches, 1 << 20), {}
    while events:
        _, mask, _, length = struct.unpack_from("iIII", events)
        last[events[16:16 + length].rstrip(b"\0").decode()], events = mask, events[16 + length:]
    ghosts = [name for name, mask in last.items() if mask & CREATE and not (b / name).exists()]
    tail.close()
    rig.expect(not ghosts, f"for {len(ghosts)} of {JOBS} removed names the last event was CREATE")
