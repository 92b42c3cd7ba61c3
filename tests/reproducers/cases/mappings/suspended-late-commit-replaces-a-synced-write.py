"""If a mount stalls just as a closed file is unmapped, another reads the stores, and what it writes and syncs stays. The control does not stall."""
import os
import threading

from late_mappings import SIZE, first_byte, store


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    for name in "control", "stalled":
        (a / name).write_bytes(b"o" * SIZE)
        unmap = store(a / name)
        resuming = threading.Timer(8 if name == "stalled" else 0, rig.resume, ["a"])  # The other's fsync waits for it.
        if name == "stalled":
            rig.pause("a")
        resuming.start()
        unmap()
        is_fresh = first_byte(b / name) == b"n"
        with open(b / name, "r+b", 0) as file:
            file.write(b"w")
            os.fsync(file.fileno())
        resuming.join()
        (a / "stamp").write_text("done")
        is_kept = first_byte(b / name) == b"w"
        assert name != "control" or (is_fresh and is_kept), "the control failed"
        rig.expect(is_fresh, "another mount read the old bytes after the unmapping")
        rig.expect(is_kept, "another mount's later, synced write was replaced")
