"""Thousands of files that one event must deal with. The work may grow no faster than their number.

It is judged by the daemon's processor time, against what it needed to set the same files up. Other work on the machine slows both alike.
"""
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from lock_files import start
from rig import Bug

HOLDER = """
import fcntl, os, sys
for name in os.listdir(sys.argv[1]):
    file = os.open(f"{sys.argv[1]}/{name}", os.O_RDWR)
    exec(sys.argv[2])
print(flush=True)
sys.stdin.read()
"""


def processor_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def hold_files(rig, programs, each, statement, *flags):
    """Mounts "a", and has `programs` keep `each` files open there, after running `statement` on each `file`. Returns the programs."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * each, 2 * each))
    source = rig.home / "source"
    for program in range(programs):
        (source / str(program)).mkdir(parents=True)
        for number in range(each):
            (source / str(program) / str(number)).touch()
    rig.start("--from", source, latency="0")
    a = rig.mount("a", *flags)
    with ThreadPoolExecutor(programs) as pool:
        return list(pool.map(lambda program: start(HOLDER, a / str(program), statement), range(programs)))


def await_within(rig, seconds, is_over, event):
    """Waits for the end of an `event`, for which the daemon of "a" gets so many `seconds` of processor time."""
    before = processor_seconds(rig.pids["a"])
    while True:
        has_ended, used = is_over(), processor_seconds(rig.pids["a"]) - before
        if used > seconds:
            raise Bug(f"{event} took over {seconds:.1f} s of the daemon's processor time")
        if has_ended:
            return print(f"{event} took {used:.1f} s of the {seconds:.1f} s allowed")
        time.sleep(0.1)
