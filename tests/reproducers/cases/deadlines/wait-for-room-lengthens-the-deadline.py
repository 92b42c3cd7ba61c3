"""In an outage, an fsync that gets no room in the lanes fails after 40 s in all."""
import os
import time

from backlogs import MIB, holding_repacks

TIMEOUT = 150


def run(rig):
    rig.start(latency="5")
    mount = rig.mount("mount", env=holding_repacks(rig)[0])
    for number in range(1 if "CONTROL" in os.environ else 87):
        (mount / str(number)).write_bytes(os.urandom(3 * MIB // 4))
    file = os.open(mount / "last", os.O_CREAT | os.O_WRONLY)
    os.write(file, os.urandom(MIB // 2))
    rig.control(down=True)
    began = time.monotonic()
    try:
        os.fsync(file)
    except OSError:
        waited = time.monotonic() - began
        return rig.expect(waited < 41, f"the fsync failed only after {waited:.1f} s")
    rig.expect(False, "the fsync succeeded")
