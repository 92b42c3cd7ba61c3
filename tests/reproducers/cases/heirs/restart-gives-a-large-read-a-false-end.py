"""A `read` that an heir cannot finish does not pass the start of its file off as the whole, though that has shrunk meanwhile."""
from lost_extensions import kill_daemon
from slow_reads import read_beside


def run(rig):
    def shrink_and_kill(path):
        path.write_bytes(b"new")
        kill_daemon(rig)

    old, seen = read_beside(rig, shrink_and_kill)
    rig.expect(seen in (None, old, b"new"), seen and f"it read {len(seen)} bytes of a file that had {len(old)} and then 3, and then its end")
