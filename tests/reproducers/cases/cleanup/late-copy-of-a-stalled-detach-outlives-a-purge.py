"""`tarn detach` stalls, and is run again. When the first wakes after a purge, it stores no copy (promise 175)."""
from late_puts import BRIEF_SIGNATURES, StalledCommand


def run(rig):
    late, tree, parent = StalledCommand(rig, "repack"), rig.home / "tree", rig.url
    tree.mkdir()
    (tree / "secret").write_bytes(late.secret)
    rig.start("--from", tree, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.url = "s3://b/fork"
    rig.tarn("fork", parent, rig.url, check=True)
    late.stall("detach", rig.url)
    rig.tarn("detach", rig.url, check=True)
    rig.tarn("destroy", parent, "--yes", check=True)
    (rig.mount("a") / "secret").unlink()
    rig.umount("a").check_returncode()
    late.check_purge()
