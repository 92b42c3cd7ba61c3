"""A batch fails for the lost write of a worker that has another user, and has left its parent."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin, saved_bytes

# The worker leaves its parent, as a daemon does, and leaves the close to its exit. `cat` waits for that.
WORKER = """
import os, sys, time
if os.fork():
    os._exit(0)
time.sleep(0.3)
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'result'); print(flush=True); input()
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    a.chmod(0o777)
    user = [] if os.environ.get("CONTROL") else ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]
    batch = subprocess.Popen([rig.binary, "batch", a, "--", "sh", "-c", '"$@" | cat', "-", *user, "python3", "-c", WORKER, a / "output"],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={"PATH": os.defpath})
    assert batch.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    said = batch.communicate(b"\n", timeout=60)[1]
    rejoin(rig)
    found = saved_bytes(a / "output")
    rig.expect(batch.returncode == 125 or found == b"result", f"tarn batch exited with {batch.returncode} and said {said}, and the output is {found}")
