"""A child's exit hides the loss of its copy of a record, and its parent then clears that record from a mapped queue. If the parent outlives `tarn rejoin`, that store is saved.

Kind: lost-data
Cause: a stopped mount refuses stores as they are written back, and a rejoin takes the programs to have ended (fs/src/write/mapped.rs).
Fix: write the pages back before the rejoin. The parent could still store afterwards. CONTROL=1 ends it first.
"""
import os
import subprocess
import sys

from storers import Storer

COPIER = "import os; os.write(os.open('done', os.O_WRONLY | os.O_CREAT), b'record'); print(flush=True), input()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "queue").write_text("record")
    parent = Storer(a / "queue")
    parent.do("pages[:]")
    copier = subprocess.Popen([sys.executable, "-c", COPIER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert copier.stdout.readline()
    rig.restart("a")
    copier.communicate(b"\n")
    assert copier.returncode == 0
    parent.do("pages[:] = b'------'")
    if os.environ.get("CONTROL"):
        parent.process.communicate()
    rig.tarn("rejoin", a, check=True)
    parent.process.stdin.close(), parent.process.wait()
    found = {name: (b / name).read_bytes() for name in ("queue", "done")}
    rig.expect(b"record" in found.values(), f"all that is left is {found}")
