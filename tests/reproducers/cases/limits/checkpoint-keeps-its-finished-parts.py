"""A steward that gets through only some of a long backlog leaves its successor just the rest."""
import time

from backlogs import MIB, crash_with_a_backlog, holding_repacks, lane_bytes

TIMEOUT = 200


def run(rig):
    files = crash_with_a_backlog(rig)
    rig.mount("second", env=holding_repacks(rig, allowance=45 * MIB)[0])
    give_up_at = time.monotonic() + 60
    while lane_bytes(rig) > 30 * MIB and time.monotonic() < give_up_at:
        time.sleep(0.1)
    left = lane_bytes(rig)
    rig.expect(left <= 30 * MIB, f"the lanes still hold {left // MIB} MiB")
    assert left > 20 * MIB, "the checkpoint was not held"
    rig.kill("second")
    third = rig.mount("third")
    rig.expect(all((third / name).read_bytes() == content for name, content in files.items()), "a saved file is wrong")
    rig.tarn("gc", rig.url, check=True)
    rig.expect(lane_bytes(rig) < MIB, "a collection left files in the lanes")
    rig.tarn("fsck", "--data", rig.url, check=True)
