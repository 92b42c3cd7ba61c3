"""A steward that wakes waits out a read-only mount that polls, though a writer that gave up its link joins again, if that writer is idle."""
import time
from pathlib import Path

STEWARD_ADDRESS = "0200C80A:"  # As /proc gives it.


def run(rig):
    rig.start(latency="5")
    (file := rig.mount("steward") / "file").write_bytes(b"old")
    rig.mount("writer")

    def links():
        sockets = map(str.split, Path(f"/proc/{rig.pids['writer']}/net/tcp").read_text().splitlines())
        return {here for _, here, there, *_ in sockets if there.startswith(STEWARD_ADDRESS)}

    time.sleep(6.5)  # Both mounts fall idle.
    earlier = links()
    rig.pause("steward")
    while links() <= earlier:
        time.sleep(0.005)
    rig.pause("writer")  # Or it would take over.
    rig.refuse("reader")
    look = rig.mapper(rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"}) / "file")
    assert look() == b"old"
    rig.cut("reader")
    rig.resume("steward")
    time.sleep(0.05)
    rig.resume("writer")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the steward's close")
