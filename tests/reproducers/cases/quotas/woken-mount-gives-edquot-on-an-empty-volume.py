"""A mount that slept while another held a removed file gives EDQUOT on an empty volume as it wakes, and its `df` shows the room as taken until then.

Kind: wrong-answer
Needs: plain use
Promise: 101, "Room frees everywhere in 1 s", 99, "`df` shows the counts", and 195, "Every promise holds across such a sleep".
Cause: read, not traced. `become_dormant` (coordination/src/mount/dormancy.rs) forgets the roster, but not what `Nameless`
    (mount/nameless.rs) says that other mounts hold. `Quotas::space` adds those bytes on a dormant mount for as long as it sleeps.
    On waking in a new epoch, `note_welcome` keeps them as inherited until a later heartbeat is answered, so the first writes are refused.
Fix: forget all `elsewhere` in `become_dormant`. A read-only mount that begins to poll (`polling::begin`), and a mount that joins
    under a new id after a long stall (`start_afresh`), keep the same table.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import time

from sleepers import await_sleep


def used(mount):
    space = os.statvfs(mount)
    return (space.f_blocks - space.f_bfree) * space.f_frsize


def run(rig):
    rig.start("--quota", "10MB")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "big").write_bytes(os.urandom(9_000_000))
    held = open(a / "big", "rb")  # noqa: SIM115
    (a / "big").unlink()
    time.sleep(2)
    if os.environ.get("CONTROL"):
        held.close()  # Before the other mount sleeps.
    await_sleep(rig, b)
    held.close()
    assert rig.umount("a").returncode == 0
    time.sleep(5)
    rig.expect(used(b) == 0, f"5 s after the file's last close, df shows {used(b)} bytes on an empty volume")
    try:
        (b / "new").write_bytes(bytes(3_000_000))
    except OSError as error:
        rig.expect(False, f"writing 3 MB to an empty volume of 10 MB failed: {error.strerror}")
