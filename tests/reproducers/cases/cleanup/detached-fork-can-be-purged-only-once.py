"""A detached fork can be purged of one adopted object after another, and `tarn destroy` then leaves nothing."""
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, fork = rig.home / "source", "s3://b/fork"
    source.mkdir()
    for name in "first", "second":
        (source / name).write_bytes(os.urandom(4096))
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    if not os.environ.get("CONTROL"):
        rig.tarn("detach", fork, check=True)
    for name in "first", "second":
        (rig.mount("a", url=fork) / name).unlink()
        rig.umount("a").check_returncode()
        purge = rig.tarn("history", fork, "--purge", "--yes")
        rig.expect(purge.returncode == 0, f"the {name} purge failed: {purge.stderr.strip()}")
    rig.tarn("destroy", fork, "--yes", check=True)
    left = [it.name for it in (rig.home / "store/b.d/fork.d").rglob("*.o") if it.name != "head.o"]
    rig.expect(not left, f"a destroy has left {left}")
