"""Two stores each have a volume at one URL. In a shell whose variables name the second, `tarn restore --replace` on a mount of the first changes nothing.

That holds for an unrelated volume, and for a copy of the prefix, which has the same ids.
"""
import os
import shutil


def run(rig):
    rig.start(latency="2")
    shutil.copytree(rig.home / "store", rig.home / "clone")
    clone = {"AWS_ENDPOINT_URL": rig.store("clone", "--latency-ms", "2")}
    (rig.mount("b", env=clone) / "src").mkdir()
    rig.umount("b").check_returncode()
    other = {"AWS_ENDPOINT_URL": rig.store("other", "--latency-ms", "2")}
    (rig.home / "tree/src").mkdir(parents=True)
    (rig.home / "tree/src/strangers").write_text("secret")
    rig.tarn("create", rig.url, "--from", rig.home / "tree", env=other, check=True)

    (source := rig.mount("a") / "src").mkdir()
    (source / "ours").write_text("work")
    rig.umount("a").check_returncode()
    rig.mount("a")
    for env in other, clone, None:
        done = rig.tarn("restore", source, "--from", "now", "--replace", env=env)
        rig.expect(os.listdir(source) == ["ours"], f"the restore exited with {done.returncode}, and left {os.listdir(source)}")
        rig.expect(done.returncode == (3 if env else 0), f"the restore exited with {done.returncode}: {done.stderr}")
    rig.expect(os.listdir(source.parent) == ["src"], f"the volume has {os.listdir(source.parent)}")
