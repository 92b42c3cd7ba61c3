"""Random calls from three mounts leave a file as on the local disk, even if no daemon can inspect its callers."""
from histories import compare_with_disk

TIMEOUT = 900


def run(rig):
    compare_with_disk(rig, count=80, reach=12_000, side_by_side=40, untraced=True)
