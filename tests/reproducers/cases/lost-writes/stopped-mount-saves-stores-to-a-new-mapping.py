"""A stopped mount lets no program begin to store through a mapping. So a record is not cleared from its queue, once the copy that was made of it is lost.

CONTROL=1 kills nothing.
"""
import os
import subprocess
import sys

from lost_extensions import saved_bytes

PROGRAM = """
import mmap, os, subprocess
queue = os.open("queue", os.O_RDWR)
subprocess.run("python3 -c 'import os; os.write(1, b\\"record\\"), os.write(2, b\\"\\\\n\\"), input()' > done", shell=True, check=True)
with mmap.mmap(queue, 0) as pages:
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
