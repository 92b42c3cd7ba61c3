"""A watch gets its events though `inotify_add_watch` had to wait for seconds, on a machine with too many processes to search them all soon."""
import os
import subprocess
import time

import busy_parent
from watching import CREATE, Watches


def run(rig):
    crowd = [subprocess.Popen(["sleep", "150"]) for _ in range(2000)]
    there, here = busy_parent.prepare(rig)
    for process in crowd:
        process.kill(), process.wait()
    work, (heard, tell) = os.open(here / "old/work", os.O_PATH), os.pipe()
    with busy_parent.moved(rig, there, here):
        if not (watcher := os.fork()):
            watches = Watches()
            watches.add(f"/proc/self/fd/{work}", CREATE)
            os.write(tell, b"!")
            os._exit(not watches.hears("made", 15))
    os.read(heard, 1)
    time.sleep(1)
    (there / "new/work/made").mkdir()
    rig.expect(os.waitpid(watcher, 0)[1] == 0, "no CREATE came in 15 s")
