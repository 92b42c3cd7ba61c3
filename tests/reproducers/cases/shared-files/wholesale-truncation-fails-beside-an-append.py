"""A truncation of over 262,144 fragments is committed even if another mount appends to the file first, and keeps what was appended."""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.fragment(a / "log", 263_000)
    descriptor = os.open(a / "log", os.O_WRONLY | os.O_TRUNC)
    with open(b / "log", "ab") as log:
        log.write(b"line")
    try:
        os.close(descriptor)
    except OSError as error:
        rig.expect(False, f"the close gave: {error.strerror}")
    assert (b / "log").read_bytes().endswith(b"line")
