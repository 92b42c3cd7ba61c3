"""Small writes to many open files wait for a slow store, instead of piling up in the daemon's memory."""
import os
import resource
import time
from pathlib import Path


def run(rig):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    rig.start(latency="0")
    a = rig.mount("a")
    files = [os.open(a / str(number), os.O_WRONLY | os.O_CREAT) for number in range(5000)]
    rig.control(latency_ms="200")
    end = time.monotonic() + 5
    for file in files:
        if time.monotonic() < end:
            os.write(file, b"x" * 60_000)
    peak = int(Path(f"/proc/{rig.pids['a']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    rig.expect(peak < 250, f"the daemon took {peak} MiB")
