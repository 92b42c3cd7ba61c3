"""After a crash of a busy volume with 48 MiB in its lanes, no point has a file that one mount saved later without one that another had saved before."""
from recovered_points import check_points, crash_while_saving_in_turn

TIMEOUT = 200


def run(rig):
    rig.start(latency="20")
    check_points(rig, crash_while_saving_in_turn(rig))
