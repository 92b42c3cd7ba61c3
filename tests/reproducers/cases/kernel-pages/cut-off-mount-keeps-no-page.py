"""A mount that is cut off shows none of a file's old pages after another mount's close, not even those behind a page that a program is waiting for.
A sendfile that has waited for the mount's return sends all of the new bytes, though they are more than the old.
"""
import mmap
import os
import time

SIZE = 8 << 20


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "large").write_bytes(b"o" * SIZE)
    (a / "small").write_bytes(b"old")
    large, small = os.open(b / "large", os.O_RDONLY), os.open(b / "small", os.O_RDONLY)
    pages, sent = mmap.mmap(large, SIZE, prot=mmap.PROT_READ), os.memfd_create("sent")
    assert pages[-1:] == b"o" and os.sendfile(os.memfd_create("old"), small, 0, 100) == 3
    # Long enough for a mount that nobody asks anything to have become idle.
    time.sleep(6)
    answer, answers = os.pipe()
    rig.cut("b")
    # The first page is cold, so this fault waits for the store with that page locked.
    children = [os.fork() or os._exit(pages[0] * 0)]
    with open(a / "large", "r+b") as other:
        other.seek(SIZE - 1)
        other.write(b"n")
    (a / "small").write_bytes(b"n" * 10_000)
    children.append(os.fork() or os._exit(os.write(answers, pages[-1:]) * 0))
    children.append(os.fork() or os._exit(os.sendfile(sent, small, 0, 20_000) * 0))
    time.sleep(1)
    rig.heal("b")
    for child in children:
        assert os.waitpid(child, 0)[1] == 0
    rig.expect(os.read(answer, 1) == b"n", "a mapping showed an old page that lay behind a locked one")
    copy = os.pread(sent, 20_000, 0)
    rig.expect(copy == b"n" * 10_000, f"sendfile sent {len(copy)} of 10000 bytes, beginning with {copy[:3]}")
