"""A machine's new processes are read once, and not once by each daemon that is in use. The daemons' calls of `read` are counted."""
import subprocess
import time
from pathlib import Path

MOUNTS, PROCESSES = 10, 1000


def run(rig):
    rig.start(latency="5")
    names = [f"m{number}" for number in range(MOUNTS)]
    mounts = [rig.mount(name) for name in names]

    def reads_in_use():
        """Each daemon's so far, once its mount has been used some more."""
        for _ in range(6):
            for mount in mounts:
                mount.stat()
            time.sleep(.5)
        return [int(Path(f"/proc/{rig.pids[name]}/io").read_text().split("syscr:")[1].split()[0]) for name in names]

    before = reads_in_use()
    crowd = [subprocess.Popen(["sleep", "100"]) for _ in range(PROCESSES)]
    reads = [later - earlier for earlier, later in zip(before, reads_in_use(), strict=True)]
    for process in crowd:
        process.kill()
    rig.expect(sum(reads) < 2 * MOUNTS * PROCESSES, f"the daemons made {reads} reads beside {PROCESSES} new processes")
