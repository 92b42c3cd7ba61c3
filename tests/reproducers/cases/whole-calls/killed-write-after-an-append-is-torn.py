"""A killed program's `write` leaves no bytes, even if it first had to commit its mount's appends, to get the exclusive token."""
import os
import time

SIZE = 128 << 20


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_bytes(b"o" * SIZE)
    new = b"n" * SIZE
    with open(b / "f", "ab") as theirs:
        theirs.write(b"theirs")
    reader = os.open(a / "f", os.O_RDONLY)
    if (child := os.fork()) == 0:
        os.write(os.open(a / "f", os.O_WRONLY | os.O_APPEND), b"ours")
        os.write(os.open(a / "f", os.O_WRONLY), new)
        os._exit(0)
    while os.pread(reader, 1, 0) != b"n":
        time.sleep(0.001)
    os.kill(child, 9), os.waitpid(child, 0)
    saved = (b / "f").read_bytes()
    rig.expect(saved.count(b"n") in (0, SIZE), f"the file has {saved.count(b'n')} bytes of a write of {SIZE}")
    rig.expect(saved.endswith(b"theirsours"), "an append is lost")
