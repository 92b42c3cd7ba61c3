"""If `flock guard command` ends in an outage, the lock's next holder reads what the command wrote."""
import fcntl
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 200
WORK = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
os.write(file, b"new")
print(flush=True), input()
os.write(file, os.urandom(int(sys.argv[2])))
"""
SIZES = {"small": 0, "large": 6 << 20}


def read_under_lock(path):
    with open(f"{path}.guard") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return path.read_bytes()[:3]


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    jobs = []
    for name, size in SIZES.items():
        (b / name).write_text("old"), (b / f"{name}.guard").touch()
        jobs.append(subprocess.Popen(["flock", "-o", a / f"{name}.guard", "python3", "-c", WORK, a / name, str(size)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        assert jobs[-1].stdout.readline()
    rig.control(down=not os.environ.get("CONTROL"))
    time.sleep(3)
    for job in jobs:
        job.stdin.write(b"\n")
    assert not any(job.wait() for job in jobs)
    with ThreadPoolExecutor() as pool:
        readings = pool.map(read_under_lock, [b / name for name in SIZES])
        time.sleep(1)
        rig.control(down=False)
    time.sleep(5)
    for name, found in zip(SIZES, readings, strict=True):
        rig.expect(found == b"new", f"{name}: the next holder read {found}, and 5 s later the file begins with {(b / name).read_bytes()[:3]}")
