"""A volume in S3 whose fast log is in Azure mounts through the agent, with the variables by which it mounts without.

CONTROL=1 mounts without the agent.
"""
import os
import subprocess
import time

from azurite import start_azurite


def run(rig):
    start_azurite(rig)
    rig.start("--log", "az://box/log", latency="2")
    os.chdir(rig.home)
    subprocess.Popen([rig.binary, "agent", "--socket", "agent/socket", "--cache-dir", "cache", "--log-file", "daemons.log"], env=rig.env)
    while rig.tarn("agent", "list", "--socket", "agent/socket").returncode:
        time.sleep(0.05)
    try:
        (rig.mount("here", env={} if os.environ.get("CONTROL") else {"TARN_AGENT": "agent/socket"}) / "file").write_text("saved")
    except RuntimeError as error:
        rig.expect(False, str(error).splitlines()[0])
