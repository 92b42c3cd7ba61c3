"""With a fast log, a mount is unmounted while the steward cannot reach the store. Both unmounts succeed, yet `tarn move-log` then says that the volume is mounted.

Kind: wrong-answer
Needs: one ordinary fault
Promise: journal/leaving-a-fast-log.md, "An unmount that cannot say goodbye fails".
Cause: read, and seen in the logs. The mount waits for a checkpoint, and so becomes the steward. Its only successor cannot take over, so `hand_over`
    (coordination/src/steward/retirement.rs) leaves as if it had crashed, and `leave` counts that as a goodbye. The last release left cleanly and at once.
Fix: have such a steward take itself off the head, or have its unmount fail.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
