"""Two mounts each rename a file in the root that the other has renamed and is writing. Both succeed, even if the daemons can reach those files only by name."""
from crossed_renames import WITHOUT_OTHER_WAYS, cross, saved_file


def run(rig):
    rig.start(latency="2")
    one, two = (rig.mount(name, prefix=WITHOUT_OTHER_WAYS) for name in ("one", "two"))
    descriptors = []
    for path in one / "x", two / "y":
        descriptors.append(saved_file(path.with_suffix(".new")))
        path.with_suffix(".new").rename(path)
    cross(rig, descriptors, [(two / "x", two / "x.moved"), (one / "y", one / "y.moved")])
