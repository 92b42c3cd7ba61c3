"""A mount's PUT of a checkpoint's pack is held up, and sent again. The volume is unmounted and destroyed, another is made at its URL, and the first PUT lands.
The destroyed volume's bytes then stay: `tarn gc` does not delete them, and every purge of the new volume fails, until that has had
more stewards than the old one had (promises 85 and 94).

Cause: the head that `destroy` leaves carries the next writer's id on, but not the epoch, which begins again. `is_beyond_commit` spares an object of a
later epoch than the head's, though nobody can have been given that epoch, and `find_residue` reports it.
Possible fix: carry the epoch on too. Or have a steward that finds such an object raise its own epoch beyond it.
"""
import os

from late_puts import LatePut


def run(rig):
    rig.start(latency="2")
    for _ in range(12):
        rig.mount("a")
        rig.umount("a").check_returncode()
    late = LatePut(rig, "repack")
    (rig.mount("a", env=rig.proxy(late.delay)) / "secret").write_bytes(late.secret)
    rig.umount("a").check_returncode()
    assert late.held.is_set()
    if os.environ.get("CONTROL"):
        late.released.set()
        assert late.landed.wait(10)
    rig.tarn("destroy", rig.url, "--yes", check=True)
    rig.tarn("create", rig.url, check=True)
    late.released.set()
    assert late.landed.wait(10)

    for _ in range(2):
        rig.tarn("gc", rig.url, check=True)
        purge = rig.tarn("history", rig.url, "--purge", "--yes")
    rig.expect(not late.holders(), f"after two cleanups, a file of the destroyed volume is in {late.holders()}")
    rig.expect(purge.returncode == 0, f"the new volume's second purge fails too: {purge.stderr.splitlines()[:1]}")
