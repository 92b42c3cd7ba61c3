"""A segment's PUT that lands after its repeat, while its mount sleeps through a purge, stores nothing."""
import time

from late_puts import LatePut
from sleepers import await_sleep

TIMEOUT = 400


def run(rig):
    rig.start(latency="2", store_flags=("--signature-seconds", "85"))
    late = LatePut(rig, "log")
    a = rig.mount("a", env=rig.proxy(late.delay))
    (a / "secret").write_bytes(late.secret)
    (a / "secret").unlink()
    await_sleep(rig, a)
    time.sleep(3)
    late.check_purge()
