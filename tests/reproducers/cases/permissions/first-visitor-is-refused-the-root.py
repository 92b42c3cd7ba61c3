"""An ordinary user can enter the root of a new mount, also while root is changing that directory.

The kernel begins with mode 0 there. The daemon has it discard a reply while a change to the same inode is on its way back, so here
root sets the directory's times, and gets no processor on which to return.
"""
import os
import subprocess
import sys

from processes import await_stack

TOUCH = "import os, sys; print(flush=True); input(); os.utime(sys.argv[1])"
HOG = "print(flush=True)\nwhile True: pass"
ENTER = """
import os, sys
os.setuid(4242), print(flush=True), input()
try:
    os.chdir(sys.argv[1]), print("entered")
except OSError as error:
    print(error.strerror)
"""


def start(program, *arguments):
    process = subprocess.Popen([sys.executable, "-c", program, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    process.stdout.readline()
    return process


def order(process):
    process.stdin.write("\n"), process.stdin.flush()
    await_stack(process.pid, "request_wait_answer")


def run(rig):
    rig.start(latency="5")
    for attempt in range(3):
        name = f"mount{attempt}"
        root = rig.mount(name)
        toucher, visitor, hog = start(TOUCH, root), start(ENTER, root), start(HOG)
        rig.pause(name)
        order(toucher), order(visitor)
        core = {min(os.sched_getaffinity(0))}
        os.sched_setaffinity(toucher.pid, core), os.sched_setaffinity(hog.pid, core)
        os.sched_setscheduler(toucher.pid, os.SCHED_IDLE, os.sched_param(0))
        rig.resume(name)
        answer = visitor.stdout.readline().strip()
        hog.kill()
        rig.expect(answer == "entered", f"chdir to a directory of mode 755 gave: {answer}")
        rig.expect(toucher.wait() == 0, "its times could not be set")
        rig.umount(name)
