"""If a mount removes a name just after another has made it, its watchers get DELETE and then CREATE, and nothing more, so they list a name that does not exist.

Kind: wrong-answer
Needs: plain use (one mount makes jobs and writes a log, and another takes the jobs and has that log open)
Promise: 103, "Others' changes raise the table's inotify events", and 49. The inotify crate's README lists how events differ from local ones,
and a false last event is not among them. journal/inotify-by-replay.md says that this mount's own change is replayed "when it has overtaken one".
Cause: `Follower::replay` in crates/inotify/src/follow.rs fills `overtaken` in `check`, before `evict` and the calls. `evict` polls 40 times
if any file of the round is in use. A removal or rename in that time is not noted, and its batch comes in a later round, where `pending`
is empty again. Only read.
Fix: check the round's names again after its calls, and add to `overtaken` those that no longer agree. The same race can end with DELETE
for a name that this mount has just made, if the kernel has already forgotten that file.
Seen: 3 of 3 runs; the control, which removes each file only after its events, held in 1 of 1.
"""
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
