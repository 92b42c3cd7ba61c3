"""Two mounts each rename the file that the other is writing onto the one that they are writing themselves, by `sendfile`. Both succeed."""
import os

from crossed_renames import NEW, cross, saved_file


def run(rig):
    rig.start(latency="2")
    one, two = rig.mount("one") / "d", rig.mount("two") / "d"
    one.mkdir()
    (rig.home / "new").write_bytes(NEW)
    new = os.open(rig.home / "new", os.O_RDONLY)
    moves = [(one / "y", one / "x"), (two / "x", two / "y")]
    cross(rig, [saved_file(target) for _, target in moves], moves, lambda descriptor: os.sendfile(descriptor, new, 0, len(NEW)))
