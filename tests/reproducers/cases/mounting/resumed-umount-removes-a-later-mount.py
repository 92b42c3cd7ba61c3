"""A `tarn umount` is stopped, as by Ctrl-Z, while it waits for a busy mount. SIGTERM ends that mount, and the volume is mounted there again.
When the command goes on, it must leave the new mount alone, though that may have the same device number.
"""
import os
import signal
import subprocess
import time
from pathlib import Path


def stop_between_tries(command):
    while True:
        command.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if str(command.pid) not in [line.split()[4] for line in Path("/proc/locks").read_text().splitlines()]:
            return
        command.send_signal(signal.SIGCONT)
        time.sleep(0.02)


def run(rig, is_stopped=True):
    rig.start(latency="2")
    mount = rig.mount("a")
    # Other mounts on the machine may take the number first.
    for _ in range(10):
        in_use = os.open(mount, os.O_PATH)
        command = subprocess.Popen([rig.binary, "umount", mount], env=rig.env)
        time.sleep(1)
        if is_stopped:
            stop_between_tries(command)
        os.kill(rig.pids["a"], signal.SIGTERM)
        while rig.alive("a"):
            time.sleep(0.01)
        os.close(in_use)
        rig.mount("a")
        command.send_signal(signal.SIGCONT)
        status = command.wait()
        if not rig.expect(mount.is_mount(), f"the later mount was removed, with status {status}"):
            return
