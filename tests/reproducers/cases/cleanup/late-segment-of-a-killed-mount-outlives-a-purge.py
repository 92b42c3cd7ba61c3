"""A segment's PUT that lands after its repeat, its mount's crash and a purge stores nothing, though its lane has gone on far beyond it."""
from late_puts import BRIEF_SIGNATURES, LatePut


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    late = LatePut(rig, "log")
    a = rig.mount("a", env=rig.proxy(late.delay))
    (a / "secret").write_bytes(late.secret)
    (a / "secret").unlink()
    for number in range(60):
        (a / str(number)).write_text("work")
    rig.kill("a")
    late.check_purge()
