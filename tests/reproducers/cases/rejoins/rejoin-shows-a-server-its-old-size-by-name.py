"""After a lapse has lost a worker's writes, a `stat` by name shows its server the file's size without them.

Kind: wrong-answer
Cause: as in `restart-shows-a-server-its-old-size-by-name`.
"""
from lost_extensions import check_lapse


def run(rig):
    check_lapse(rig, "by-name")
