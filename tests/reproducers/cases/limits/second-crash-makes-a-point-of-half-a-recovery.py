"""A point can have one mount's later saves without another's earlier ones, if a steward dies between the parts of its first checkpoint.

Kind: wrong-answer
Needs: two changes of steward within seconds, with over 32 MiB of small files in the lanes.
Promise: docs/semantics.md, History: a point is as consistent as a snapshot.
Cause: a recovery orders the tail by Lamport stamp, which is not by time. Its steward keeps no point that has only some of that tail, but
    the head does not say that its index is such a one, so a successor keeps it.
Fix: say so in the head, which takes a level.
"""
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
