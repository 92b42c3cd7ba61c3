"""With no fault, any calls from any mounts leave a file as the same calls, in the same order, leave it on the local disk, and none fails.

A writer's mount reads all of them, and any other mount reads the last commit.
"""
from histories import compare_with_disk

TIMEOUT = 900


def run(rig):
    compare_with_disk(rig, count=200, reach=12_000, side_by_side=40)
