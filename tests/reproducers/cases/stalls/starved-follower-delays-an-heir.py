"""A daemon that is killed while one of its threads is in the idle class, on a processor that others keep busy, is still replaced within 2 s."""
import os
import signal
import subprocess
import time
from pathlib import Path


def seconds_of(processes):
    """Their processor time. On one processor that is at most the time that has passed, and a busy machine adds little to it."""
    ticks = [Path(f"/proc/{process.pid}/stat").read_text().split()[13] for process in processes]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def run(rig):
    rig.start()
    mount, pid_file = rig.home / "a", rig.home / "a.pid"
    mount.mkdir()
    # In a session of its own, the daemon could get a share of each processor whatever its threads' class.
    flags = ["--foreground", "--restart", "--cache-size=0", "--pid-file", pid_file]
    daemon = rig.pids["a"] = subprocess.Popen([rig.binary, "mount", rig.url, mount, *flags], env=rig.env).pid
    while not pid_file.exists():
        time.sleep(0.01)
    # The last thread to end must free the memory.
    (mount / "file").write_bytes(os.urandom(64 << 20))
    rig.pause("a")
    # This stands for a follower, which on a busy machine is hard to catch at work.
    follower = next(thread for thread in map(int, os.listdir(f"/proc/{daemon}/task")) if thread != daemon)
    processor = max(os.sched_getaffinity(0))
    os.sched_setaffinity(follower, [processor])
    os.sched_setscheduler(follower, os.SCHED_IDLE, os.sched_param(0))
    spin = ["taskset", "-c", str(processor), "sh", "-c", "echo; while :; do :; done"]
    spinners = [subprocess.Popen(spin, stdout=subprocess.PIPE) for _ in range(4)]
    for spinner in spinners:
        spinner.stdout.readline()
    before = seconds_of(spinners)
    os.kill(daemon, signal.SIGKILL)
    while int(pid_file.read_text()) == daemon:
        time.sleep(0.01)
    waited = seconds_of(spinners) - before
    rig.expect(waited < 2, f"the heir came after {waited:.1f} s or more")
