"""A daemon that has no breakpoints traces a large write of untouched memory. Its program keeps its signals and its status, and no tracer stays."""
import os
import runpy
import signal
import subprocess
import sys
import time
from pathlib import Path

SIZE = 64 << 20
WRITER = f"""
import os, signal, sys, time
signal.signal(signal.SIGUSR1, lambda *_: sys.exit(7))
assert os.write(os.open(sys.argv[1], os.O_WRONLY), bytes({SIZE})) == {SIZE}
assert "TracerPid:\\t0\\n" in open("/proc/self/status").read()
sys.stdin.read()
"""


def run(rig):
    rig.refuse_breakpoints("a")
    runpy.run_path(Path(__file__).with_name("write-ended-by-exec-is-torn.py"))["run"](rig)
    rig.refuse_breakpoints("b")
    b = rig.mount("b")
    for sent, status in (signal.SIGKILL, -9), (signal.SIGTERM, -15), (signal.SIGUSR1, 7), (signal.SIGSTOP, 0):
        path = b / sent.name
        path.touch()
        writer = subprocess.Popen([sys.executable, "-c", WRITER, path], stdin=subprocess.PIPE)
        while path.stat().st_size < 2 << 20:
            time.sleep(0.001)
        writer.send_signal(sent)
        if sent == signal.SIGSTOP:
            os.waitid(os.P_PID, writer.pid, os.WSTOPPED)
            writer.send_signal(signal.SIGCONT)
        writer.communicate()
        rig.expect(writer.returncode == status, f"after {sent.name}, the status was {writer.returncode}")
        rig.expect(path.stat().st_size in (0, SIZE), f"{sent.name} left {path.stat().st_size} bytes")
    threads = subprocess.run(["ps", "-L", "-o", "comm=", "-p", f"{rig.pids['a']},{rig.pids['b']}"], check=True, capture_output=True).stdout
    rig.expect(b"tracer" not in threads, "a tracer has outlived its call")
