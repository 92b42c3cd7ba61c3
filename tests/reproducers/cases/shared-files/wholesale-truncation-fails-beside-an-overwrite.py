"""A truncation of over 262,144 fragments is saved, even if another mount overwrites some of the file before its close."""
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
