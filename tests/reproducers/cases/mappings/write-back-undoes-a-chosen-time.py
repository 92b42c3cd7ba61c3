"""A modification time that is set after stores to a mapping is kept, as on a local disk, though the pages were still dirty.

The control calls `msync` first.
"""
import mmap
import os

CHOSEN = 1_000_000_000


def run(rig):
    rig.start()
    a = rig.mount("a")
    for path, syncs in (rig.home / "local", False), (a / "synced", True), (a / "file", False):
        with open(path, "w+b") as file:
            file.truncate(4096)
            with mmap.mmap(file.fileno(), 0) as pages:
                pages[:3] = b"new"
                if syncs:
                    pages.flush()
                os.utime(file.fileno(), (CHOSEN, CHOSEN))
        is_kept = path.stat().st_mtime == CHOSEN
        assert is_kept or path.name == "file", "a control failed"
        rig.expect(is_kept, "the time that was set after the last store was replaced")
