"""After a rejoin, a directory's rename publishes no open file whose writes the lapse has lost."""
import contextlib
import os
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--rejoin")
    (a / "current").mkdir(), (a / "new").mkdir()
    file = os.open(a / "new/data", os.O_WRONLY | os.O_CREAT)
    (a / "current/data").write_text("saved")
    script = subprocess.Popen(["sh", "-c", "echo; read go && mv current old && mv new current && rm -r old"], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    script.stdout.readline()
    os.write(file, b"new")
    if not os.environ.get("CONTROL"):
        rig.pause("a")
        time.sleep(32)
        rig.resume("a")
        while "writes again" not in rig.log("a"):
            time.sleep(0.1)
    script.communicate(b"\n", timeout=60)
    with contextlib.suppress(OSError):
        os.close(file)
    left = [path.read_text() for path in b.glob("*/data")]
    rig.expect("saved" in left or "new" in left, f"the script ended with {script.returncode}, and the only copies hold {left}")
