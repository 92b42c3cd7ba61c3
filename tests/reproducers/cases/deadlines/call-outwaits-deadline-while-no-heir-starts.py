"""If a daemon with `--restart` is killed in an outage, so that no heir can start, a call still fails after its 40 s."""
import os
import signal
import subprocess


def run(rig):
    rig.start()
    mount = rig.mount("a", "--restart")
    rig.control(down=True)
    os.kill(rig.pids["a"], signal.SIGKILL)
    rig.expect(subprocess.run(["timeout", "60", "stat", mount / "file"], check=False).returncode != 124, "a stat was still waiting after 60 s")
