"""A rename that has let go of the kernel's locks to wait for a stalled writer publishes that writer's bytes, and never shows ESTALE, even if its daemon is replaced meanwhile.

Kind: wrong-answer
Promise: docs/semantics.md: a rename over another file first commits every mount's writes.
Cause: see journal/before-the-locks.md. The kernel starts a call again only once.
"""
import subprocess
import time

from processes import proc

WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'new'); print(flush=True); sys.stdin.read()"
MOVER = "import os, sys; os.rename(*sys.argv[1:])"


def await_wait(mover, place):
    """Returns once the mover has been waiting for the daemon in `place` for half a second."""
    looks = 0
    while looks < 10 and mover.poll() is None:
        stack = proc(mover.pid, "stack")
        looks = looks + 1 if "request_wait_answer" in stack and place in stack else 0
        time.sleep(0.05)


def run(rig):
    rig.start(latency="5")
    here, there = rig.mount("here"), rig.mount("there")
    writers, movers = [], []
    for name in "plain", "upgraded":
        (here / name).mkdir(), (here / name / "draft").touch(), (here / name / "file").write_text("old")
    for name in "plain", "upgraded":
        writers.append(subprocess.Popen(["python3", "-c", WRITER, there / name / "draft"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert writers[-1].stdout.readline()
        rig.pause("there")
        movers.append(subprocess.Popen(["python3", "-c", MOVER, here / name / "draft", here / name / "file"]))
        await_wait(movers[-1], "link_path_walk")
        if name == "upgraded":
            rig.tarn("upgrade", here, check=True)
            await_wait(movers[-1], "fuse_rename")
        rig.resume("there")
        rig.expect(movers[-1].wait() == 0, f"the {name} rename failed")
        rig.expect((here / name / "file").read_text() == "new", f"the {name} rename left the writes behind")
