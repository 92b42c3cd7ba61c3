"""A purge does not wait after mounts that had all their requests answered, nor again once it has waited out a crash."""
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    def has_waited():
        return "Waiting" in rig.tarn("history", rig.url, "--purge", "--yes", check=True).stderr

    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    for point in rig.mount("a"), rig.mount("b"):
        for number in range(30):
            (point / f"{point.name}{number}").write_bytes(os.urandom(1000))
    rig.umount("b").check_returncode()
    rig.umount("a").check_returncode()
    rig.expect(not has_waited(), "a purge waited after orderly unmounts")
    (rig.mount("a") / "file").write_text("file")
    rig.kill("a")
    rig.expect(has_waited(), "a purge did not wait after a crash")
    rig.expect(not has_waited(), "a second purge waited for the same crash")
