"""A truncation of over 262,144 fragments gives EIO at close, and loses the writes staged with it, if another mount overwrites some of the file first.

It cannot note all that it found, and so cannot tell the other mount's bytes from the old ones (journal/bugs/wholesale-truncation-fails-beside-an-append.md).
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.fragment(a / "file", 263_000)
    descriptor = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    with open(b / "file", "r+b") as file:
        file.write(b"new")
    try:
        os.close(descriptor)
    except OSError as error:
        rig.expect(False, f"the close gave: {error.strerror}")
    assert (b / "file").read_bytes().startswith(b"new")
