"""If a daemon with `--restart` is killed in an outage, calls wait for as long as that lasts, and not for 40 s.

An heir reads the head and joins the volume before it reads any request. It could answer from the start if the estate had the head,
and if it took over its locks later.
"""
import os
import signal
import subprocess


def run(rig):
    rig.start()
    mount = rig.mount("a", "--restart")
    rig.control(down=True)
    os.kill(rig.pids["a"], signal.SIGKILL)
    rig.expect(subprocess.run(["timeout", "60", "stat", mount / "file"], check=False).returncode != 124, "a stat was still waiting after 60 s")
