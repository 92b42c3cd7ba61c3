"""A segment's PUT that reaches a fast log after its repeat and a purge stores nothing, though its daemon was upgraded meanwhile."""
from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start("--log", "s3://fast/log", latency="2", store_flags=LASTING_SIGNATURES)
    late = LatePut(rig, "log")
    a = rig.mount("a", env=rig.proxy(late.delay))
    (a / "secret").write_bytes(late.secret)
    (a / "secret").unlink()
    rig.tarn("upgrade", a, check=True)
    rig.umount("a").check_returncode()
    late.check_purge()
