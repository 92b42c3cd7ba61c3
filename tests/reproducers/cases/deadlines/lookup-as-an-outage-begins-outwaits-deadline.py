"""A call has one deadline, even if it is looking up a directory at the moment when an outage ends its mount's read lease.

About one busy mount in thirty meets that moment.
"""
import os
import subprocess
import sys
import time

TIMEOUT, MOUNTS, OUTAGE, BOUND = 300, 40, 48, 44
PATHS = [f"{tree}{'/d' * 60}" for tree in range(16)]
WALKER = """
import contextlib, itertools, os, select, sys, time
top, *paths = sys.argv[1:]
def timed_stat(path):
    began = time.monotonic()
    with contextlib.suppress(OSError):
        os.stat(f"{top}/{path}")
    return time.monotonic() - began
list(map(timed_stat, paths))
print(flush=True), os.read(0, 1)
for path in itertools.cycle(paths):
    if (waited := timed_stat(path)) > 20 or select.select([0], [], [], 0)[0]:
        break
print(waited)
"""


def run(rig):
    rig.start(latency="5")
    top = rig.mount("steward")
    for path in PATHS:
        os.makedirs(top / path)
    os.fsync(os.open(top, os.O_RDONLY))
    walkers = [subprocess.Popen([sys.executable, "-c", WALKER, rig.mount(f"m{n}"), *PATHS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for n in range(MOUNTS)]
    for walker in walkers:
        walker.stdout.readline()
    for walker in walkers:
        walker.stdin.write(b"\n")
    time.sleep(0.5)
    rig.control(down=True)
    time.sleep(OUTAGE)
    rig.control(down=False)
    waits = [float(walker.communicate()[0]) for walker in walkers]
    late = sum(waited > BOUND for waited in waits)
    rig.expect(not late, f"on {late} of {MOUNTS} mounts, a stat waited for up to {max(waits):.0f} s in an outage of {OUTAGE} s")
