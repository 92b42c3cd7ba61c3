"""A server writes, and tells a worker through a pipe to read that. A kill has lost the write in between, and the worker reads the file without it.

Kind: wrong-answer
Cause: the worker was started with `exec`, shares no memory with the server, and had not read the write. So nothing tells it from any other program, which is promised the last commit.
journal/programs-that-outlive-their-writes.md has what was tried. CONTROL=1 kills nothing.
"""
import os

from lost_extensions import extend, kill_daemon, mount_with_table, start_looker


def run(rig):
    worker = start_looker(a := mount_with_table(rig))
    assert worker() == "saved"
    extend(a)
    if not os.environ.get("CONTROL"):
        kill_daemon(rig)
    rig.expect((seen := worker()) in ("saved and more", "EIO"), f"the worker read {seen!r}")
