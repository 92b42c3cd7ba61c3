"""A long outage keeps the writes to a file that is closed by `dup2`, as a shell ends a redirection, or by `close_range`. Neither call reports a failed close."""
import time

from lock_files import start

TIMEOUT = 200
OUTAGE = 130
WRITER = """
import ctypes, os, sys
data = os.open(sys.argv[1], os.O_WRONLY)
os.write(data, b"new")
print(flush=True)
sys.stdin.read()
if sys.argv[1].endswith("dup2"):
    os.dup2(1, data)
else:
    assert ctypes.CDLL(None).close_range(data, data, 0) == 0
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    names = "dup2", "close_range"
    for name in names:
        (a / name).write_text("old")
    writers = [start(WRITER, a / name) for name in names]
    rig.control(down=True)
    # Until its leases have run out, the mount can still commit, and only waits to store that.
    time.sleep(8)
    for writer in writers:
        writer.stdin.close()
    time.sleep(OUTAGE)
    rig.control(down=False)
    assert all(writer.wait() == 0 for writer in writers), "a program failed"
    rig.expect(rig.umount("a").returncode == 0, "`tarn umount` failed")
    for name in names:
        rig.expect((b / name).read_text() == "new", f"writes were lost at a {name}")
