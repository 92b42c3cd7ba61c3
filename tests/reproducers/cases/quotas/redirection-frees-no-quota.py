"""A shell's `>` frees the room of the old file, though its descriptor stays open."""
import os

QUOTA, SIZE = 10 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a = rig.mount("a")
    for number in range(3):
        try:
            (a / str(number)).write_bytes(bytes(SIZE))
        except OSError as error:
            return rig.expect(False, f"with {number} files emptied and open, and no others: {error.strerror}")
        os.close(os.dup(os.open(a / str(number), os.O_WRONLY | os.O_TRUNC)))
