"""A copy of a volume's prefix is restored in place while a mount is dormant, and its daemon is then killed and restarted.

The heir has never read the lost volume's head, and still does not take the restored one for it (promises 94 and 197).
"""
import os
import runpy
import signal
from pathlib import Path

TIMEOUT = 400
SCENE = runpy.run_path(Path(__file__).with_name("dormant-mount-wakes-into-a-restored-prefix.py"))


def run(rig):
    remove = SCENE["restore_beside_a_sleeper"](rig, "--restart")
    os.kill(rig.pids["a"], signal.SIGKILL)
    remove()
