"""Two mounts each rename a file in the root that the other is writing, by a name that it has since removed. They do not wait for each other until the deadline.

It takes daemons that may neither open a file by its number nor read their callers' descriptors.
Such a daemon can then reach the file only through the root's lock, which its own mount's rename has. So one rename may give EIO, and can then be repeated.
"""
from crossed_renames import WITHOUT_OTHER_WAYS, cross, saved_file


def run(rig):
    rig.start(latency="2")
    one, two = (rig.mount(name, prefix=WITHOUT_OTHER_WAYS) for name in ("one", "two"))
    descriptors = []
    for path in one / "x", two / "y":
        descriptors.append(saved_file(path.with_suffix(".new")))
        path.hardlink_to(path.with_suffix(".new"))
        path.with_suffix(".new").unlink()
    cross(rig, descriptors, [(two / "x", two / "x.moved"), (one / "y", one / "y.moved")], may_fail=True)
