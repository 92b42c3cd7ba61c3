"""Writes whose loss `close` has reported are thrown away, even if an exit then closes another descriptor of the same open file in that outage."""
import time

from lock_files import start

TIMEOUT = 200
OUTAGE = 135
WRITER = """
import os, sys
data = os.open(sys.argv[1], os.O_RDWR)
os.dup(data)
os.write(data, b"new")
print(flush=True)
sys.stdin.read()
try:
    os.close(data)
except OSError:
    os._exit(3)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old")
    writer = start(WRITER, a / "file")
    rig.control(down=True)
    # Until its leases have run out, the mount can still commit, and only waits to store that.
    time.sleep(8)
    writer.stdin.close()
    time.sleep(OUTAGE)
    rig.control(down=False)
    assert writer.wait() == 3, "the close did not fail"
    rig.umount("a")
    rig.expect((b / "file").read_text() == "old", "the writes of a failed close were committed after the outage")
