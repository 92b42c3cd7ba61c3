"""A mount's PUT of a checkpoint's pack is held up, and sent again. The volume is unmounted and destroyed, another is made at its URL, and the first PUT lands.
A purge of the new volume removes those bytes, though their name is of an epoch that it has yet to reach (promises 85 and 94).
"""
import os

from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start(latency="2", store_flags=LASTING_SIGNATURES)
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
    assert late.holders() or os.environ.get("CONTROL"), "the PUT stored nothing"

    for _ in range(2):
        rig.tarn("gc", rig.url, check=True)
        purge = rig.tarn("history", rig.url, "--purge", "--yes")
    rig.expect(not late.holders(), f"after two cleanups, a file of the destroyed volume is in {late.holders()}")
    rig.expect(purge.returncode == 0, f"the new volume's second purge fails too: {purge.stderr.splitlines()[:1]}")
