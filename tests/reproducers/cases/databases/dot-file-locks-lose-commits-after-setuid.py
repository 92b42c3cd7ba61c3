"""With SQLite's `unix-dotfile` locks and `synchronous=OFF`, programs that open their database as root and then become another user keep every committed row.

That user may write to the directory, but not open the database for writing. The controls are a local disk, and programs that stay root.
"""
from dot_file_locks import ROWS, rows_kept


def run(rig):
    rig.start(latency="5")
    mounts = rig.mount("a"), rig.mount("b")
    assert rows_kept([rig.home] * 2, 1000) == rows_kept(mounts, 0) == ROWS, "a control failed"
    kept = rows_kept(mounts, 1000)
    rig.expect(kept == ROWS, f"{kept} of {ROWS} committed rows were kept")
