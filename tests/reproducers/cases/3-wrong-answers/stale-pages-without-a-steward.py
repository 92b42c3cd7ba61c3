"""On a read-only mount that found no steward, a mapping shows a file's old bytes after a writer has arrived, rewritten it and closed it.

Such a mount has no read lease, and cannot record that it exists, so no close waits for it. Its pages stay until it next looks at the head.
A fix: give it pages only for a time after each look, and have a new steward's first closes wait that time out, which would slow every resume.
"""
import mmap
import os


def run(rig):
    rig.start(latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old")
    rig.umount("writer")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    pages = mmap.mmap(os.open(reader / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert pages[:3] == b"old"
    with open(rig.mount("writer") / "file", "r+b") as file:
        file.write(b"new")
    rig.expect(pages[:3] == b"new", f"the mapping shows {pages[:3]} after the other mount's close")
