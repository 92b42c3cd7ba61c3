"""Random calls from three mounts leave a file as on the local disk, when they span several requests and chunks, and are uploaded before their commit."""
from histories import compare_with_disk

TIMEOUT = 900


def run(rig):
    compare_with_disk(rig, count=8, reach=20 << 20, side_by_side=4)
