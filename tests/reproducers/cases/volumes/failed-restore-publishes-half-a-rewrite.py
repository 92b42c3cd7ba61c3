"""A `tarn restore --replace` that fails, for a damaged file with a name elsewhere, commits no other program's half-done rewrite (promises 23 and 177)."""
import os
import signal
import subprocess
import time

WRITER = """
import os, sys, time
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b"half")
print(flush=True), time.sleep(600)
"""


def start_writing(path):
    writer = subprocess.Popen(["python3", "-c", WRITER, path], stdout=subprocess.PIPE)
    writer.stdout.readline()
    return writer


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    (a / "src").mkdir()
    for name in "damaged", "healthy":
        (a / "src" / name).write_text("whole")
    os.link(a / "src/damaged", a / "elsewhere")
    rig.tarn("snapshot", rig.url, "good", check=True)
    loser = start_writing(a / "src/damaged")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(3)
    loser.kill()
    loser.wait()
    b = rig.mount("b")
    start_writing(a / "src/healthy")
    if not os.environ.get("CONTROL"):
        rig.tarn("restore", a / "src", "--from", "good", "--replace")
    rig.expect((found := (b / "src/healthy").read_text()) == "whole", f"another mount reads {found!r}")
