"""After a kill has lost a worker's writes, no process of its server is shown the file without them, until the mount rejoins."""
import os
import signal

from lost_extensions import check


def run(rig):
    def kill():
        os.kill(rig.pids["a"], signal.SIGKILL)
        while rig.alive("a"):
            pass

    rig.start(latency="2")
    check(rig, rig.mount("a", "--restart"), kill)
