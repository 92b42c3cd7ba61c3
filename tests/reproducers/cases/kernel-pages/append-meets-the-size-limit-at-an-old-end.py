"""`ulimit -f` cuts no append to a log that another mount keeps small by truncating it."""
import os
import resource
import time

RECORD = b"x" * 999 + b"\n"


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    log = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_500, resource.RLIM_INFINITY))
    for turn in range(4):
        for _ in range(40):
            written = os.write(log, RECORD)
            if not rig.expect(written == len(RECORD), f"after {turn} rotations, an append to a log of under 40,000 bytes was cut to {written} by a limit of 100,500"):
                return
        os.fsync(log)
        os.truncate((a if os.environ.get("CONTROL") else b) / "log", 0)
        time.sleep(1)
