"""With read-only keys, a mount of a fork's snapshot goes on reading once the fork has been detached and its former parent purged (promise 215).

CONTROL=1 has `tarn gc` delete the same objects.
"""
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, fork, saved = rig.home / "source", "s3://b/fork", os.urandom(3 << 20)
    source.mkdir()
    (source / "file").write_bytes(saved)
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    rig.tarn("snapshot", fork, "monday", check=True)
    reader = rig.mount("reader", "--read-only", url=f"{fork}@monday", env={"AWS_ACCESS_KEY_ID": "reader"})
    rig.tarn("detach", fork, check=True)
    (rig.mount("parent") / "file").unlink()
    rig.umount("parent").check_returncode()
    if os.environ.get("CONTROL"):
        rig.tarn("history", rig.url, "--keep", "off", check=True)
        rig.tarn("gc", rig.url, check=True)
    else:
        rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    assert not any(saved[:64] in it.read_bytes() for it in (rig.home / "store/b.d/v.d").rglob("*.o")), "the parent still has the file"
    for attempt in "first", "second":
        try:
            rig.expect((reader / "file").read_bytes() == saved, "the snapshot shows other bytes")
        except OSError as error:
            rig.expect(False, f"the {attempt} read of a snapshot's file gave {error.strerror}")
    assert (rig.mount("fresh", url=f"{fork}@monday") / "file").read_bytes() == saved
