"""A batch fails if its command's write is lost, though that command is inside a batch on another mount too."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin, saved_bytes

# Like most programs whose output is a file, it leaves the close to its exit.
PROGRAM = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'result'); print(flush=True); input()"


def run(rig):
    rig.start(latency="5")
    rig.tarn("create", "s3://b/cache", check=True)
    a, cache = rig.mount("a", "--restart"), rig.mount("cache", url="s3://b/cache")
    inner = [] if os.environ.get("CONTROL") else [rig.binary, "batch", cache, "--"]
    batch = subprocess.Popen([rig.binary, "batch", a, "--", *inner, "python3", "-c", PROGRAM, a / "output"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    batch.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    said = batch.communicate(b"\n", timeout=60)[1]
    rejoin(rig)
    found = saved_bytes(a / "output")
    rig.expect(batch.returncode == 125 or found == b"result", f"tarn batch exited with {batch.returncode} and said {said}, and the output is {found}")
