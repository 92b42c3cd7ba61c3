"""After a lapse has lost a worker's writes, no process of its server is shown the file without them, until an fsync has told of that."""
from lost_extensions import check_lapse


def run(rig):
    check_lapse(rig)
