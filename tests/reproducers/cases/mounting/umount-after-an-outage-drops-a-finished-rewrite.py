"""A program rewrites a file and exits during an outage. If `tarn umount` succeeds just as that ends, the file has the new bytes.

A rewrite that is still under way, and that SIGTERM cuts off, keeps the old ones.
"""
import os
import signal
import time

from lock_files import start

TIMEOUT = 200
OUTAGE = 95
WRITER = """
import os, sys
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b"new")
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def run(rig):
    rig.start(latency="5")
    b, a, c = rig.mount("b"), rig.mount("a"), rig.mount("c")
    paths = a / "unmounted", c / "terminated", c / "unfinished"
    for path in paths:
        path.write_text("old")
    *finishers, _rewriter = [start(WRITER, path) for path in paths]
    rig.control(down=True)
    # Until its leases have run out, a mount can still commit, and only waits to store that.
    time.sleep(8)
    for writer in finishers:
        writer.stdin.close()
    time.sleep(OUTAGE)
    assert all(writer.wait() == 0 for writer in finishers), "a program failed"
    os.kill(rig.pids["c"], signal.SIGTERM)
    rig.control(down=False)
    rig.expect(rig.umount("a").returncode == 0, "`tarn umount` failed")
    while rig.alive("c"):
        time.sleep(0.1)
    for name, expected in ("unmounted", "new"), ("terminated", "new"), ("unfinished", "old"):
        found = (b / name).read_text()
        rig.expect(found == expected, f"the {name} file has {found!r}")
