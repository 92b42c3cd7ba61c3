"""Under a daemon that may not trace its callers, a `write` of over 1,016 KiB returns a short count if its descriptor has `O_RDWR` and `O_SYNC`.

Cause: nothing shows whether a piece is its call's last, so each is synced and made the last.
Fix: none that does not let a crash tear the call (journal/bugs/large-synchronous-write-is-short.md).
"""
import os

SIZE = 4 << 20


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", prefix=rig.without_tracing())
    count = os.write(os.open(a / "f", os.O_RDWR | os.O_SYNC | os.O_CREAT), bytes(SIZE))
    rig.expect(count == SIZE, f"a write of {SIZE} returned {count}")
