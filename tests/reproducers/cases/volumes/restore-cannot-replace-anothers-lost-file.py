"""A user's `tarn restore --replace` replaces their own directory, though another user's readable file in it has lost writes (promise 177)."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin

WRITER = """
import os, sys, time
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b"half")
print(flush=True), time.sleep(600)
"""
USER = 1234


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    a.chmod(0o777)
    file = a / "build/output"
    file.parent.mkdir()
    file.write_text("good")
    os.chown(file.parent, USER, USER)
    if os.environ.get("CONTROL"):
        os.chown(file, USER, USER)
    rig.tarn("snapshot", rig.url, "good", check=True)
    writer = subprocess.Popen(["python3", "-c", WRITER, file], stdout=subprocess.PIPE)
    writer.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(3)
    writer.kill()
    writer.wait()
    rejoin(rig)
    as_user = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
    done = rig.tarn("restore", file.parent, "--from", "good", "--replace", prefix=as_user)
    rig.expect(done.returncode == 0 and file.read_text() == "good", done.stderr.strip())
