"""A daemon with `--restart` ends if it is killed together with its sentinel, while it tells its kernel of another mount's change.

CONTROL=1 mounts without `--restart`.
"""
import contextlib
import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

TIMEOUT = 300
FILES, MNT_FORCE = 16, 1
HOLDER = """
import mmap, os, sys
files = [os.open(path, os.O_RDONLY) for path in sys.argv[1:]]
pages = [mmap.mmap(file, 0, prot=mmap.PROT_READ) for file in files]
print(flush=True)
while True:
    for file in files:
        os.sendfile(2, file, 0, 1)
"""
WRITER = "while :; do echo more >>$0; done"


def waiting_threads(daemon):
    found = []
    for thread in Path(f"/proc/{daemon}/task").glob("*"):
        with contextlib.suppress(OSError):
            found += [thread] * ((thread / "wchan").read_text() == "request_wait_answer")
    return found


def run(rig):
    rig.start(latency="1")
    a = rig.mount("a")
    for number in range(FILES):
        (a / str(number)).write_text("first")
        subprocess.Popen(["sh", "-c", WRITER, a / str(number)], stderr=subprocess.DEVNULL)
    for attempt in range(30):
        b = rig.mount("b", *[] if os.environ.get("CONTROL") else ["--restart"])
        daemon = rig.pids["b"]
        sentinel = int(Path(f"/proc/{daemon}/task/{daemon}/children").read_text())
        holder = subprocess.Popen(["python3", "-c", HOLDER, *(b / str(number) for number in range(FILES))], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        holder.stdout.readline()
        deadline = time.monotonic() + 5
        while not waiting_threads(daemon) and time.monotonic() < deadline:
            pass
        os.kill(sentinel, signal.SIGKILL), os.kill(daemon, signal.SIGKILL)
        deadline = time.monotonic() + 10
        while not (has_ended := not Path(f"/proc/{daemon}").exists()) and time.monotonic() < deadline:
            time.sleep(0.05)
        waits = len(waiting_threads(daemon))
        ctypes.CDLL(None).umount2(bytes(b), MNT_FORCE)
        holder.kill(), holder.wait()
        rig.kill("b")
        if not rig.expect(has_ended, f"at try {attempt}, the daemon was still there 10 s after the kill, with {waits} threads waiting for its own mount"):
            return
