"""`tarn export` copies a volume into a mount of another, and succeeds. That mount's daemon then dies. Every file must still have its name,
since the first volume may have been destroyed by then.
"""
import os


def run(rig):
    rig.start()
    tree = rig.home / "tree"
    (tree / "directory").mkdir(parents=True)
    for number in range(20):
        (tree / "directory" / f"file-{number}").write_text("text")
    rig.tarn("create", "s3://b/old", "--from", tree, check=True)
    rig.tarn("export", "s3://b/old", rig.mount("a"), check=True)
    rig.kill("a")
    mount = rig.mount("a")
    is_whole = os.listdir(mount) == ["directory"] and len(os.listdir(mount / "directory")) == 20
    rig.expect(is_whole, "an export that had succeeded is unfinished after a crash")
