"""After a lapse has lost a worker's writes, no process of its server is shown the file without them, until an fsync has told of that."""
import time

from lost_extensions import check


def run(rig):
    def lapse():
        rig.pause("a"), time.sleep(34), rig.resume("a")
        rig.tarn("rejoin", rig.home / "a", check=True)

    rig.start(latency="2")
    rig.mount("b")
    check(rig, rig.mount("a"), lapse)
