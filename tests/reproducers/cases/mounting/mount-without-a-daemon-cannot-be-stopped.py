"""While an outage keeps a killed daemon's heirs from starting, `tarn umount` of the busy mount soon refuses, and SIGTERM to the pid file's process ends it."""
import os
import signal
import subprocess
import time


def run(rig):
    rig.start()
    mount = rig.mount("a", "--restart")
    rig.control(down=True)
    os.kill(killed := rig.pids["a"], signal.SIGKILL)
    waiter = subprocess.Popen(["timeout", "90", "ls", mount])
    refusal = rig.tarn("umount", mount, prefix=["timeout", "30"])
    rig.expect("in use" in refusal.stderr, f"tarn umount gave {refusal.returncode}: {refusal.stderr}")
    pid_file, deadline = rig.home / "a.pid", time.monotonic() + 20
    earlier = killed, int(pid_file.read_text())
    while (heir := int(pid_file.read_text())) in earlier and time.monotonic() < deadline:
        time.sleep(0.05)
    if rig.expect(heir not in earlier, "the pid file names a daemon that has died"):
        os.kill(heir, signal.SIGTERM)
        rig.expect(waiter.wait() != 124, "SIGTERM did not end the mount")
