"""A steward's stall of about 2 s holds a healthy mount's close up for under 2.5 s, even if that mount was idle until it had dialled again."""
import threading
import time
from pathlib import Path

BOUND = 2.5
STEWARD_ADDRESS = "0200C80A:"  # As /proc gives it.


def run(rig):
    rig.start(latency="5")
    (rig.mount("steward") / "file").write_bytes(b"old")
    file = rig.mount("writer") / "file"
    file.read_bytes()

    def links():
        sockets = map(str.split, Path(f"/proc/{rig.pids['writer']}/net/tcp").read_text().splitlines())
        return {here for _, here, there, *_ in sockets if there.startswith(STEWARD_ADDRESS)}

    def wake():
        """The writer's brief pause stands for a mount that is further away than the store. Without it, this is a race."""
        rig.pause("writer"), rig.resume("steward")
        time.sleep(0.05)
        rig.resume("writer")

    time.sleep(6.5)  # Both mounts fall idle, and the head stands for long enough that a reader may have begun to poll.
    earlier = links()
    rig.pause("steward")
    while links() <= earlier:
        time.sleep(0.005)
    time.sleep(0.02)
    threading.Timer(0.95, wake).start()
    began = time.monotonic()
    with open(file, "r+b") as other:
        other.write(b"new")
    waited = time.monotonic() - began
    rig.expect(waited < BOUND, f"the rewrite took {waited:.2f} s, though the steward woke after 1 s of that")
