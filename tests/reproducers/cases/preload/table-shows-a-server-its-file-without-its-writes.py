"""Under the preloaded library, as without it, a server's `stat` must not show its file without a worker's writes that a restart has lost."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin

SERVER = """
import os, sys, time
if not os.fork():
    os.pwrite(os.open("table", os.O_WRONLY), b"new", 3)
    print(flush=True)
    sys.stdin.readline()
    os._exit(0)
os.wait()
time.sleep(1)
try:
    print(os.stat("table").st_size)
except OSError as error:
    print(error.strerror)
"""


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    for kind in "preload", "run":
        (a / kind).mkdir()
        (a / kind / "table").write_bytes(b"old")
        env = os.environ | ({"TARN_TABLE": ""} if os.environ.get("CONTROL") else {})
        server = subprocess.Popen([rig.binary, kind, ".", "--", "python3", "-c", SERVER], cwd=a / kind, env=env, text=True,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        server.stdout.readline()
        os.kill(int((rig.home / "a.pid").read_text()), signal.SIGKILL)
        time.sleep(2)
        answer = server.communicate("\n", timeout=60)[0].strip()
        print(kind, answer, server.returncode)
        rig.expect(answer != "3", f"under tarn {kind}, stat showed 3 of the 6 bytes, and no error")
        rejoin(rig)
