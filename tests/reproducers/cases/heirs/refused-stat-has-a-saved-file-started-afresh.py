"""A forked worker's append is lost with a killed daemon. Its parent asks whether the file is there, and would start it afresh. The saved file stays (promise 1)."""
import os
import subprocess
import sys

from lost_extensions import kill_daemon

SERVER = """
import os
if not os.fork():
    os.write(os.open("ledger", os.O_WRONLY | os.O_APPEND), b"unsaved row")
    print(flush=True), os.read(0, 1), os._exit(0)
os.wait()
if not os.path.exists("ledger"):
    with open("ledger", "w") as ledger:
        ledger.write("header")
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "ledger").write_text("confirmed rows")
    server = subprocess.Popen([sys.executable, "-c", SERVER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    server.stdout.readline()
    kill_daemon(rig)
    os.stat(a)
    server.communicate(b"\n", timeout=60)
    found = (b / "ledger").read_text()
    rig.expect(found.startswith("confirmed rows"), f"the saved file now holds {found!r}, and the program ended with {server.returncode}")
