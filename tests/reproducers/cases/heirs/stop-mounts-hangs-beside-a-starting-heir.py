"""`tarn agent stop-mounts` ends a mount whose daemon is just being replaced."""
import os
import signal
import subprocess
import time

PATIENCE = 50


def run(rig):
    rig.start(latency="2")
    socket, point, pid_file = rig.home / "agent/socket", rig.home / "a", rig.home / "a.pid"
    subprocess.Popen([rig.binary, "agent", "--socket", socket, "--listen", "0.0.0.0:7400-7499", "--cache-dir", rig.home / "cache",
                      "--log-file", rig.home / "daemons.log"], env=rig.env, stderr=subprocess.DEVNULL)
    rig.env["TARN_AGENT"] = str(socket)
    while rig.tarn("agent", "list").returncode:
        time.sleep(0.1)
    point.mkdir()
    for attempt in range(1, 11):
        rig.tarn("mount", rig.url, point, "--pid-file", pid_file, check=True)
        user = subprocess.Popen(["sleep", "600"], cwd=point)
        os.kill(int(pid_file.read_text()), signal.SIGKILL)
        if os.environ.get("CONTROL"):
            time.sleep(1)
        try:
            rig.tarn("agent", "stop-mounts", timeout=PATIENCE)
        except subprocess.TimeoutExpired:
            rig.expect(False, f"in try {attempt}, stop-mounts is still waiting after {PATIENCE} s")
            return
        user.kill()
        user.wait()
