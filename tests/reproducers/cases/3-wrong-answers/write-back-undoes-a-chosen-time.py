"""A modification time that is set after stores to a mapping is replaced by the present, when those earlier stores are written back.

So a program that copies or unpacks through a mapping, and calls `futimens` before it unmaps, does not preserve times. A local disk keeps
the time. The control calls `msync` first.

The daemon dates stores from their write-back, and the change of attributes does not have the dirty pages written back before it.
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
