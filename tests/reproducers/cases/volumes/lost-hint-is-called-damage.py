"""A volume's hint is deleted from the store. No file depends on it, so `tarn fsck` must warn, and call the volume and its forks sound."""
import os


def run(rig):
    rig.start(latency="2")
    tree = rig.home / "tree"
    tree.mkdir()
    for number in range(40):
        (tree / str(number)).write_bytes(os.urandom(1000))
    rig.tarn("create", "s3://b/old", "--from", tree, check=True)
    for file in rig.mount("a", url="s3://b/old").iterdir():
        file.read_bytes()
    rig.umount("a")
    rig.tarn("fork", "s3://b/old", "s3://b/fork", check=True)
    [hint] = (rig.home / "store/b.d/old.d").glob("hint*/**/*.o")
    hint.unlink()
    for url in "s3://b/old", "s3://b/fork":
        checked = rig.tarn("fsck", url, "--data")
        rig.expect(checked.returncode == 0 and "is lost" in checked.stdout, f"fsck of {url} said: {checked.stdout}")
