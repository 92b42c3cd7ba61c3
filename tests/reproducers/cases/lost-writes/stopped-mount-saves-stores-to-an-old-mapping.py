"""A child's exit hides the loss of its copy of a record, and its parent then clears that record from a mapped queue. The stopped mount does not save that.

It does save what was stored before. CONTROL=1 kills nothing.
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
earlier = mmap.mmap(os.open("earlier", os.O_RDWR), 0)
assert earlier[:] == b"old"
copier = subprocess.Popen("python3 -c 'import os; os.write(1, b\\"record\\"), os.write(2, b\\"\\\\n\\"), input()' > done", shell=True, stdin=subprocess.PIPE)
input()
earlier[:] = b"new"
copier.communicate(b"\\n")
assert copier.returncode == 0
with pages:
    pages[:] = b"------"
os.close(queue)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "queue").write_text("record"), (b / "earlier").write_text("old")
    program = subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=a, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert program.stderr.readline() == b"\n"
    if not os.environ.get("CONTROL"):
        rig.restart("a")
    program.communicate(b"\n")
    found = {name: saved_bytes(b / name) for name in ("queue", "done")}
    rig.expect(b"record" in found.values(), f"the program exited with {program.returncode}, and all that is left is {found}")
    rig.expect(saved_bytes(b / "earlier") == b"new", "a store from before the child's exit is lost")
