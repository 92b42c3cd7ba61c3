"""A segment's PUT that lands after its repeat, while its mount sleeps through a purge, stores nothing."""
import time

from late_puts import BRIEF_SIGNATURES, LatePut
from sleepers import await_sleep


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    late = LatePut(rig, "log")
    a = rig.mount("a", env=rig.proxy(late.delay))
    (a / "secret").write_bytes(late.secret)
    (a / "secret").unlink()
    await_sleep(rig, a)
    time.sleep(3)
    late.check_purge()
