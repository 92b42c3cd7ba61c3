"""`tarn agent stop-mounts` hangs if it comes just as a daemon is being replaced and a program uses the mount. The heir is never told to stop, and serves on.

Kind: crash-or-hang
Needs: rare (the command connects in the few milliseconds between a daemon's end and its heir's start)
Promise: 340, "`stop-mounts` ends all".
Cause: read, not traced. `Daemon::connect` (crates/tarn/src/control/client.rs) gets the process that last began to listen, which is the dead
    one, and `wait_for_exit` sends SIGTERM only to that. The heir then takes the request to await its exit, which never comes. Beside a
    `tarn upgrade`, it was once seen to say instead that the daemon had died, and to leave the heir running.
Fix: ask for the stop through the socket, and ask again if the daemon is replaced.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
