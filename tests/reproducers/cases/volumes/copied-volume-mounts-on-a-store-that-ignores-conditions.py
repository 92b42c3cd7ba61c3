"""A volume whose prefix is copied to a store that ignores conditional writes is refused there. After one short stall it would lose fsynced files.

Garage is such a store, and so is GCS through its S3 interface. With CONTROL=1 the second store honours conditions.
"""
import os
import shutil
import time


def save(path):
    try:
        with open(path, "w") as file:
            file.write(path.name)
            file.flush()
            os.fsync(file.fileno())
    except OSError:
        return []
    return [path.name]


def run(rig):
    rig.start(latency="1")
    shutil.copytree(rig.home / "store", rig.home / "other")
    rig.env["AWS_ENDPOINT_URL"] = rig.store("other", "--latency-ms", "1", *([] if os.environ.get("CONTROL") else ["--ignore-conditions"]))
    try:
        a, b = rig.mount("a"), rig.mount("b")
    except RuntimeError as refusal:
        assert not os.environ.get("CONTROL") and "conflicting writes" in str(refusal), refusal
        return
    saved = save(a / "a1") + save(b / "b1")
    rig.pause("a")
    saved += save(b / "b2")
    time.sleep(1)
    rig.resume("a")
    saved += save(a / "a2") + save(b / "b3")
    time.sleep(2)
    saved += save(a / "a3") + save(b / "b4")
    rig.umount("a"), rig.umount("b")
    lost = set(saved) - set(os.listdir(rig.mount("c")))
    rig.expect(not lost, f"{len(lost)} of {len(saved)} fsynced files are gone")
    rig.expect(os.environ.get("CONTROL"), "the mounts were not refused")
