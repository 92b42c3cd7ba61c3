"""`tarn rollback` stalls before it has stored a snapshot's own bytes. When it wakes after a purge, it does not store them (promise 175)."""
from late_puts import BRIEF_SIGNATURES, StalledCommand


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    late, a = StalledCommand(rig, "repack"), rig.mount("a")
    # A snapshot that cannot reach the mount copies its latest commits.
    rig.refuse("operator")
    (a / "secret").write_bytes(late.secret)
    rig.tarn("snapshot", rig.url, "old", prefix=rig.host("operator"), check=True)
    (a / "secret").unlink()
    rig.umount("a").check_returncode()
    late.stall("rollback", rig.url, "--to", "old")
    rig.tarn("snapshot", rig.url, "old", "--delete", check=True)
    late.check_purge()
