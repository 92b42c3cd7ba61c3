"""If a daemon is paused or killed together with its sentinel, as with its container, a mapping outside goes on giving a file's old bytes.

Kind: wrong-answer
Cause: the kernel's pages have no term, so only a running process can drop them (journal/bugs/stale-pages-after-daemon-ends.md).
Fix: none for signals to both. One freeze or kill of a cgroup would spare a sentinel that is in another.
"""
import mmap
import os
import signal
import time
from pathlib import Path


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for name, blow in ("paused", signal.SIGSTOP), ("killed", signal.SIGKILL):
        (a / name).write_bytes(b"old")
        pages = mmap.mmap(os.open(rig.mount(name) / name, os.O_RDONLY), 3, prot=mmap.PROT_READ)
        assert pages[:] == b"old"
        daemon = rig.pids[name]
        both = int(Path(f"/proc/{daemon}/task/{daemon}/children").read_text()), daemon
        for process in both:
            os.kill(process, blow)
        with open(a / name, "r+b") as other:
            other.write(b"new")
        # A child looks, since it may rightly have to wait, or get SIGBUS.
        answer, answers = os.pipe()
        if not (child := os.fork()):
            os.write(answers, pages[:])
            os._exit(0)
        time.sleep(1)
        for process in both if blow == signal.SIGSTOP else ():
            os.kill(process, signal.SIGCONT)
        os.waitpid(child, 0)
        os.close(answers)
        rig.expect(os.read(answer, 3) != b"old", f"with both {name}, a mapping gave the old bytes after another mount's close")
