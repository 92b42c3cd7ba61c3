"""A mount with read-only keys reads a crashed volume on the machine of its writer, which shows that death. Elsewhere it does once `tarn gc` has run."""
import runpy
import time
from pathlib import Path

SCENE = runpy.run_path(Path(__file__).with_name("late-read-only-mount-misses-an-unsynced-change.py"))


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "file").write_text("saved")
    rig.kill("writer")
    here = rig.mount("writer", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    rig.expect((here / "file").read_text() == "saved", "on the writer's machine, the file is wrong")
    rig.umount("writer").check_returncode()
    SCENE["expect_refusal"](rig)
    time.sleep(30)
    rig.tarn("gc", rig.url, check=True, prefix=rig.host("operator"))
    rig.expect((SCENE["mount_reader"](rig) / "file").read_text() == "saved", "after the recovery, the file is wrong")
