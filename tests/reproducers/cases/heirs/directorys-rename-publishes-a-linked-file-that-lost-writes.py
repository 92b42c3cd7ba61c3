"""A directory's rename publishes no file that has lost writes, even one that came into it by `link`."""
import os
import signal
import subprocess
import sys
import time

WRITER = "import os; os.write(os.open('new/data', os.O_WRONLY | os.O_TRUNC), b'new'); print(flush=True); input()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    for name in "current", "new", "tmp":
        (a / name).mkdir()
    (a / "current/data").write_text("saved")
    (a / "tmp/data").touch()
    place = "mv tmp/data new/data" if os.environ.get("CONTROL") else "ln tmp/data new/data && rm tmp/data"
    script = subprocess.Popen(["sh", "-c", f'{place} && "$0" -c "$1" && mv current old && mv new current && rm -r old', sys.executable, WRITER],
                              cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    script.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    script.communicate(b"\n", timeout=60)
    left = [path.read_text() for path in b.glob("*/data")]
    rig.expect("saved" in left or "new" in left, f"the script ended with {script.returncode}, and the only copies hold {left}")
