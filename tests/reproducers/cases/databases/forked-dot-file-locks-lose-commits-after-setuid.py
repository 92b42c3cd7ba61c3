"""SQLite with `unix-dotfile` locks and `synchronous=OFF` keeps its commits if its programs open the database, fork, and go on in a child that becomes a user who could not open it.

The controls are a local disk, and children that stay root.
"""
from dot_file_locks import ROWS, WRITER, rows_kept

FORKING_WRITER = WRITER.replace("os.setgid", "if os.fork():\n    os._exit(os.wait()[1] != 0)\nos.setgid")


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "ab"]
    assert rows_kept([rig.home] * 2, 1000, FORKING_WRITER) == rows_kept(mounts, 0, FORKING_WRITER) == ROWS, "a control failed"
    kept = rows_kept(mounts, 1000, FORKING_WRITER)
    rig.expect(kept == ROWS, f"{kept} of {ROWS} committed rows were kept")
