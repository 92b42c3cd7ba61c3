"""A daemon that may not trace its callers keeps the writes of a failed `close` through an outage, but they never replace what another mount has saved since.

Its mount is still cut off as the outage ends, so the other mount's writes come first.
"""
import os
import time

from lock_files import start

TIMEOUT = 240
OUTAGE = 110
WRITER = """
import os, sys
data = os.open(sys.argv[1], os.O_WRONLY | int(sys.argv[2]))
os.write(data, b"failed")
print(flush=True)
sys.stdin.read()
try:
    os.close(data)
except OSError:
    os._exit(3)
"""
FLAGS = {"overwrite": 0, "rewrite": os.O_TRUNC, "append": os.O_APPEND}


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    scenes = {f"{failed}-then-{later}": (FLAGS[failed], FLAGS[later]) for failed in FLAGS for later in FLAGS}
    for name in scenes:
        (a / name).write_text("old")
    writers = [start(WRITER, a / name, failed) for name, (failed, _) in scenes.items()]
    rig.control(down=True)
    # Until its leases have run out, the mount can still commit, and only waits to store that.
    time.sleep(8)
    for writer in writers:
        writer.stdin.close()
    time.sleep(OUTAGE)
    assert all(writer.wait() == 3 for writer in writers), "a close did not fail"
    rig.cut("a")
    rig.control(down=False)
    for name, (_, later) in scenes.items():
        with open(os.open(b / name, os.O_WRONLY | later), "wb") as file:
            file.write(b"confirmed")
    rig.heal("a")
    time.sleep(10)
    rig.umount("a")
    for name in scenes:
        stored = (b / name).read_text()
        print(name, stored)
        rig.expect("confirmed" in stored, f"{name}: the confirmed bytes were replaced by {stored!r}")
