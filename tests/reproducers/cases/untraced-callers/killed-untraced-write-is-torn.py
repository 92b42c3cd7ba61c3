"""Under a daemon that may not trace its callers, a program that is killed inside one large `write` leaves the file half new and half old.

Its exit closes the file, which commits the pieces that had arrived. A local disk tears such a write too, but semantics.md promises
that no `write` call is torn. The same goes for a killed write that was queued with io_uring.
Cause: only the calling thread shows how long a call is. Without it, a call of 8 MiB that is killed after two sends just the requests of
a call of 2 MiB that returns, and whose program is then killed. The second must be kept (journal/bugs/killed-write-is-torn.md).
"""
import os
import time

SIZE = 128 << 20


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b")
    (a / "f").write_bytes(b"o" * SIZE)
    before, new = (a / "f").stat().st_mtime_ns, b"n" * SIZE
    if (child := os.fork()) == 0:
        os.write(os.open(a / "f", os.O_WRONLY), new)
        os._exit(0)
    while (a / "f").stat().st_mtime_ns == before:
        time.sleep(0.001)
    os.kill(child, 9), os.waitpid(child, 0)
    written = (b / "f").read_bytes().count(b"n")
    rig.expect(written in (0, SIZE), f"the file has {written} bytes of a write of {SIZE}")
