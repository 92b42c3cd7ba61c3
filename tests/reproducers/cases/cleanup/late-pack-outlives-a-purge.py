"""A pack's PUT that lands after its repeat, the file's removal and a purge stores nothing."""
from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start("--keep", "1d", latency="2", store_flags=LASTING_SIGNATURES)
    late = LatePut(rig, "pack", size=12 << 20)
    a = rig.mount("a", env=rig.proxy(late.delay))
    (a / "secret").write_bytes(late.secret)
    rig.umount("a").check_returncode()
    (rig.mount("b") / "secret").unlink()
    rig.umount("b").check_returncode()
    late.check_purge()
