"""After a kill has lost a worker's writes, a `stat` by name neither fails nor shows its server the file's size without them."""
import os

from lost_extensions import check, kill_daemon


def run(rig):
    def kill():
        kill_daemon(rig)
        os.stat(point)

    rig.start(latency="2")
    check(rig, point := rig.mount("a", "--restart"), kill)
