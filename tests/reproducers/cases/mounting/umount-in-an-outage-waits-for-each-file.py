"""In an outage, `tarn umount` has one deadline for all the files that have unsaved writes."""
import subprocess
import time

from lock_files import start

TIMEOUT = 240
PATIENCE = 90
WRITER = """
import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b"new")
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a = rig.mount("a")
    paths = [a / str(number) for number in range(5)]
    for path in paths:
        path.write_text("old")
    writers = [start(WRITER, path) for path in paths]
    rig.control(down=True)
    # Until its leases have run out, the mount can still commit, and only waits to store that.
    time.sleep(8)
    for writer in writers:
        writer.stdin.close()
    for writer in writers:
        writer.wait()
    try:
        rig.tarn("umount", a, timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        rig.expect(False, f"`tarn umount` still waited after {PATIENCE} s")
