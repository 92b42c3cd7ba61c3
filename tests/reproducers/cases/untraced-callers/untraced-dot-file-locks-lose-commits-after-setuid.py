"""Under daemons that may not trace their callers, SQLite with `unix-dotfile` locks and `synchronous=OFF` keeps its commits if its programs open the database and then become a user who could not.

The control is programs that stay root.
"""
from dot_file_locks import ROWS, rows_kept


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name, prefix=rig.without_tracing()) for name in "ab"]
    assert rows_kept(mounts, 0) == ROWS, "the control failed"
    kept = rows_kept(mounts, 1000)
    rig.expect(kept == ROWS, f"{kept} of {ROWS} committed rows were kept")
