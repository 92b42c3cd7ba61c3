"""A directory's time and link count show each change of its names as soon as that has returned on another mount, though nobody synced it.

That holds by path and by descriptor, and under a daemon that cannot see its callers.
"""
import os


def run(rig):
    rig.start()
    there = rig.mount("a") / "directory"
    there.mkdir()
    (there / "file").touch()
    changes = {
        "mkdir": (lambda: (there / "made").mkdir(), 3),
        "mv": (lambda: (there / "made").rename(there / "moved"), 3),
        "rmdir": (lambda: (there / "moved").rmdir(), 2),
        "ln": (lambda: os.link(there / "file", there / "link"), 2),
        "rm": (lambda: (there / "link").unlink(), 2),
    }
    for mount in rig.mount("seeing"), rig.mount("contained", prefix=rig.container()):
        for here in mount / "directory", os.open(mount / "directory", os.O_RDONLY):
            for name, (change, links) in changes.items():
                before = os.stat(here)
                change()
                after = os.stat(here)
                rig.expect(after.st_mtime_ns > before.st_mtime_ns, f"{mount.name}: the time does not show {name}")
                rig.expect(after.st_nlink == links, f"{mount.name}: the link count does not show {name}")
