"""A healthy mount's `stat` does not wait, though a daemon that may not trace its callers has lost the store and a close of that file has timed out there.

The control is a daemon that can inspect its callers. The write must be too large to go through the steward.
"""
import os
import subprocess
import threading
import time

WRITER = "import os, sys; file = os.open(sys.argv[1], os.O_WRONLY); os.write(file, os.urandom(5 << 20)); print(flush=True); input(); os.close(file)"


def run(rig):
    rig.start(latency="5")
    healthy = rig.mount("healthy")
    mounts = {"control": rig.mount("control"), "untraced": rig.mount("untraced", prefix=rig.without_tracing())}
    writers = []
    for name, mount in mounts.items():
        (mount / name).write_bytes(b"old")
        rig.cut(name, peers=False)
        writers.append(subprocess.Popen(["python3", "-c", WRITER, mount / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        writers[-1].stdout.readline()
    for writer in writers:
        writer.stdin.write(b"\n"), writer.stdin.flush()
    for writer in writers:
        assert writer.wait(), "a close succeeded without the store"
    time.sleep(0.5)
    for name in mounts:
        stat = threading.Thread(target=os.stat, args=[healthy / name], daemon=True)
        stat.start(), stat.join(8)
        assert name != "control" or not stat.is_alive(), "the control failed"
        rig.expect(not stat.is_alive(), "a stat on a healthy mount had not returned after 8 s")
