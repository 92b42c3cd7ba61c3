"""A stopped mount saves the stores to a mapping from before. So a record is cleared from its queue, though the copy that was made of it is lost.

Kind: lost-data
Cause: write-backs and closes pass on a stopped mount (fuse/src/dispatch/stopped.rs), since stores from before the kill cannot be told from later ones.
Fix: have the heir write every dirty page back before it serves, and refuse all later ones.
CONTROL=1 kills nothing.
"""
import os
import subprocess
import sys

from lost_extensions import saved_bytes

PROGRAM = """
import mmap, os, subprocess
queue = os.open("queue", os.O_RDWR)
pages = mmap.mmap(queue, 0)
assert pages[:] == b"record"
subprocess.run("python3 -c 'import os; os.write(1, b\\"record\\"), os.write(2, b\\"\\\\n\\"), input()' > done", shell=True, check=True)
with pages:
    pages[:] = b"------"
os.close(queue)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "queue").write_text("record")
    program = subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=a, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert program.stderr.readline() == b"\n"
    if not os.environ.get("CONTROL"):
        rig.restart("a")
    program.communicate(b"\n")
    found = {name: saved_bytes(b / name) for name in ("queue", "done")}
    rig.expect(b"record" in found.values(), f"the program exited with {program.returncode}, and all that is left is {found}")
