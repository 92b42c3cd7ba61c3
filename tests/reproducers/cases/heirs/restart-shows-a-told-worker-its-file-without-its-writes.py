"""A server writes, and tells a worker through a pipe to read that. If a kill has lost the write in between, the worker is not shown the file without it. CONTROL=1 kills nothing."""
import os

from lost_extensions import extend, kill_daemon, mount_with_table, start_looker


def run(rig):
    worker = start_looker(a := mount_with_table(rig))
    assert worker() == "saved"
    extend(a)
    if not os.environ.get("CONTROL"):
        kill_daemon(rig)
    rig.expect((seen := worker()) in ("saved and more", "EIO"), f"the worker read {seen!r}")
