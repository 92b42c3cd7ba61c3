"""A fast log is lost during the checkpoint that follows a crash. The volume has no file that one mount saved later without one that another had saved before."""
import time

import fast_logs
from backlogs import MIB, holding_repacks
from recovered_points import crash_while_saving_in_turn

TIMEOUT = 300


def run(rig):
    log = fast_logs.start(rig, latency="20")
    saved = crash_while_saving_in_turn(rig)
    rig.mount("next", env=holding_repacks(rig, 40 * MIB)[0])
    time.sleep(15)
    fast_logs.empty(rig, log, 1)
    tree = fast_logs.accept_loss(rig, ["next"])
    has = [(tree / name).exists() for name in saved]
    rig.expect(has == sorted(has, reverse=True), "the volume lacks a file, and has others that were saved after it")
