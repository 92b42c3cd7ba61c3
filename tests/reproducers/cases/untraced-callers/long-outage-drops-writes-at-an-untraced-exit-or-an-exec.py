"""A long outage keeps the writes to a file that is closed by `exec`, or by an exit under a daemon that may not trace its callers.

The kernel discards the errors of those closes, so nobody hears of them.
"""
import time

from lock_files import start

TIMEOUT = 200
OUTAGE = 130
WRITER = """
import os, sys
os.write(os.open(sys.argv[1], os.O_RDWR | os.O_CLOEXEC), b"new")
print(flush=True)
sys.stdin.read()
if sys.argv[1].endswith("exec"):
    os.execvp("true", ["true"])
os._exit(0)
"""


def run(rig):
    rig.start(latency="5")
    b = rig.mount("b")
    paths = rig.mount("a") / "exec", rig.mount("untraced", prefix=rig.without_tracing()) / "exit"
    for path in paths:
        path.write_text("old")
    writers = [start(WRITER, path) for path in paths]
    rig.control(down=True)
    # Until its leases have run out, a mount can still commit, and only waits to store that.
    time.sleep(8)
    for writer in writers:
        writer.stdin.close()
    time.sleep(OUTAGE)
    rig.control(down=False)
    for path, writer in zip(paths, writers):
        has_succeeded = writer.wait() == 0 and rig.umount(path.parent.name).returncode == 0
        rig.expect((b / path.name).read_text() == "new" or not has_succeeded, f"writes were lost at an {path.name}, though the program and `tarn umount` succeeded")
