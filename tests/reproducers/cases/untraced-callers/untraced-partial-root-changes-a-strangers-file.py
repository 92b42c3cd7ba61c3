"""Under a daemon that may not trace its callers, root of a namespace that has user 0 and some others cannot change a file that has just gone to a user outside it."""
import os
import subprocess
import sys
import time
from pathlib import Path

INSIDE, OUTSIDE = 1001, 2002
RACE = """import contextlib, os, sys
print(flush=True), input()
while True:
    with contextlib.suppress(OSError):
        os.chown(sys.argv[1], %d, -1)""" % INSIDE


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (a / "file").touch()
    holder = subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    for ids in "uid_map", "gid_map":
        Path(f"/proc/{holder.pid}/{ids}").write_text(f"0 0 1\n{INSIDE} {INSIDE} 1\n")
    racer = subprocess.Popen(["nsenter", f"--user=/proc/{holder.pid}/ns/user", sys.executable, "-c", RACE, b / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert racer.stdout.readline()
    racer.stdin.write(b"\n")
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        os.chown(a / "file", INSIDE, -1), time.sleep(0.005), os.chown(a / "file", OUTSIDE, -1), time.sleep(0.01)
        if not rig.expect((a / "file").stat().st_uid == OUTSIDE, "root of a namespace took the file of a user outside it"):
            break
    racer.kill(), racer.wait()
