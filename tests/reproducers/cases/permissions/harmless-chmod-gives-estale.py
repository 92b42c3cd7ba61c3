"""A group's member can make, move and remove names in a directory while another mount keeps changing what only others may do there.

That holds for a caller whom the daemon may not trace.
"""
import os
import subprocess
import sys
import time

IN_GROUP = ["setpriv", "--reuid=1000", "--regid=1000", "--groups=500"]
BUSTLE = """
import os, time
end = time.monotonic() + 8
while time.monotonic() < end:
    os.mknod("draft"), os.rename("draft", "saved"), os.unlink("saved")
"""


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (a / "team").mkdir(), os.chown(a / "team", 0, 500), (a / "team").chmod(0o2770)
    member = subprocess.Popen([*IN_GROUP, sys.executable, "-I", "-c", BUSTLE], cwd=b / "team", stderr=subprocess.PIPE, text=True)
    while member.poll() is None:
        for mode in 0o2775, 0o2770:
            (a / "team").chmod(mode)
            time.sleep(0.002)
    rig.expect(member.returncode == 0, member.stderr.read().strip().rpartition("\n")[2])
