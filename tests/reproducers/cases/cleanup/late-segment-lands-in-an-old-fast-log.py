"""A segment's PUT lands in a fast log that its volume has left since. A purge waits for it, and empties that log (promise 175).

Its mount is not the steward, and leaves in good order.
"""
from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start("--log", "s3://log/v", latency="2", store_flags=LASTING_SIGNATURES)
    late = LatePut(rig, "log/00000002")
    rig.mount("steward")
    secret = rig.mount("a", env=rig.proxy(late.delay)) / "secret"
    secret.write_bytes(late.secret)
    secret.unlink()
    rig.umount("a").check_returncode()
    rig.umount("steward").check_returncode()
    rig.tarn("move-log", rig.url, "--remove", check=True)
    late.land_during_purge()
