"""Root's swap of two directories does not replace a saved file with one that a kill has emptied, whoever owns that."""
import contextlib
import os
import signal
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    (a / "current").mkdir(), (a / "new").mkdir()
    (a / "current/data").write_text("saved")
    file = os.open(a / "new/data", os.O_WRONLY | os.O_CREAT)
    if not CONTROL:
        os.fchown(file, 1000, 1000)
    os.fsync(file)
    os.write(file, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)  # As at an exit, where nobody hears of it.
    done = subprocess.run("mv current old && mv new current && rm -r old", shell=True, cwd=a, timeout=60, check=False)
    left = [path.read_text() for path in a.glob("*/data")]
    rig.expect("saved" in left or "new" in left, f"root's swap ended with {done.returncode}, and the only copies hold {left}")
