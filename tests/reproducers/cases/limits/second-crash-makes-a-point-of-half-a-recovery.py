"""No point has one mount's later saves without another's earlier ones, though a steward dies between the parts of its first checkpoint."""
import time

from backlogs import MIB, holding_repacks, lane_bytes
from recovered_points import check_points, crash_while_saving_in_turn

TIMEOUT = 200


def run(rig):
    rig.start(latency="20")
    saved = crash_while_saving_in_turn(rig)
    rig.mount("second", env=holding_repacks(rig, allowance=40 * MIB)[0])
    while lane_bytes(rig) > 30 * MIB:
        time.sleep(0.1)
    rig.kill("second")
    check_points(rig, saved)
