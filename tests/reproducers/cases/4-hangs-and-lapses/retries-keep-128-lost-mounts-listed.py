"""If all 128 mounts of a volume are lost with their machines, it cannot be mounted for as long as anybody keeps trying.

A newcomer that has no seat becomes the steward, and gives the lost mounts 30 s from then, but gives up mounting after 25 s (`MOUNT_DEADLINE`).
It has rewritten the head meanwhile, so the next one starts the 30 s again. A newcomer that is the steward could wait until its own count has run out.
"""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 300
MOUNTS = 128


def run(rig):
    rig.start(latency="5")
    machine = rig.host("lost")
    rig.host("new")

    def mount(name):
        rig.hosts[name] = machine
        return rig.mount(name, "--cache-size", "0")

    names = [f"m{number}" for number in range(MOUNTS)]
    (mount(names[0]) / "file").write_text("saved")
    list(ThreadPoolExecutor(4).map(mount, names[1:]))
    rig.cut("lost")
    for name in names:
        os.kill(rig.pids[name], signal.SIGKILL)

    for _ in range(2):
        try:
            new = rig.mount("new")
        except RuntimeError:
            continue
        return rig.expect((new / "file").read_text() == "saved", "the file was lost")
    rig.expect(False, "two tries in a row, of 25 s each, could not mount a volume whose mounts were all dead")
