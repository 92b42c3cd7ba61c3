"""With a fast log, if a mount unmounts with status 0 while the steward cannot reach the store, and the steward does so later, the volume no longer counts as mounted."""
import os


def run(rig):
    rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "2-5")
    rig.start("--log", "s3://l/v")
    for mount in rig.mount("a"), rig.mount("b"):
        (mount / mount.name).write_bytes(b"saved")
    if not os.environ.get("CONTROL"):
        rig.cut("a", peers=False)
    if rig.umount("b").returncode:
        return
    rig.heal("a")
    rig.umount("a").check_returncode()
    moved = rig.tarn("move-log", rig.url, "--remove")
    rig.expect(moved.returncode == 0, f"both unmounts succeeded, and move-log says {moved.stderr.splitlines()[:1]}")
