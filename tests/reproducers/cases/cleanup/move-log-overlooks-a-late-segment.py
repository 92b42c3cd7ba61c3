"""A mount's PUT of a segment to its fast log is held up, and sent again. The file is removed, and the mount leaves cleanly.

`tarn move-log` says that the old log may come to hold data, and a purge succeeds. The PUT then lands, and stores nothing (promise 175).
"""
import json

from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start("--log", "s3://log/v", latency="2", store_flags=LASTING_SIGNATURES)
    late = LatePut(rig, "log/00000001")
    secret = rig.mount("a", env=rig.proxy(late.delay)) / "secret"
    secret.write_bytes(late.secret)
    secret.unlink()
    rig.umount("a").check_returncode()
    moved = json.loads(rig.tarn("move-log", rig.url, "--remove", "--json", check=True).stdout)
    rig.expect(moved["old_log_may_hold_data"], "move-log says that the old log holds no data")
    late.check_purge()
