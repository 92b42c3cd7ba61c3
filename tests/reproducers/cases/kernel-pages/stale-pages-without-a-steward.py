"""On a read-only mount that found no steward, a mapping shows a file's new bytes once a writer has arrived, rewritten it and closed it."""
import mmap
import os


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old")
    rig.umount("writer")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    pages = mmap.mmap(os.open(reader / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert pages[:3] == b"old"
    with open(rig.mount("writer") / "file", "r+b") as file:
        file.write(b"new")
    rig.expect(pages[:3] == b"new", f"the mapping shows {pages[:3]} after the other mount's close")
