"""A volume whose 128 mounts have all been lost with their machines can be mounted again, though somebody keeps trying."""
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
