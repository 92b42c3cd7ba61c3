"""After an empty fast log is lost, dormant mounts can read and be unmounted, and every command still reads the volume."""
import os
import subprocess
import time

from sleepers import await_sleep

TIMEOUT = 240


def run(rig):
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "2-5")
    rig.start("--log", "s3://l/v")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_bytes(b"saved")
    await_sleep(rig, a, b)
    # The log's bucket comes back empty.
    os.kill(rig.pids["log"], 9)
    time.sleep(0.5)
    subprocess.Popen([rig.binary, "store", "--dir", rig.home / "empty", "--listen", log.removeprefix("http://"), "--no-sync"],
                     stdout=subprocess.PIPE, env=rig.env).stdout.readline()
    rig.tarn("fsck", rig.url, check=True)
    if not os.environ.get("CONTROL"):
        for mount in a, b:
            subprocess.run(["cat", mount / "f"], check=False)
    unmounts = [rig.umount(name).returncode for name in "ab"]
    for command in ["fsck", rig.url], ["export", rig.url, rig.home / "export"], ["move-log", rig.url, "--remove"]:
        done = rig.tarn(*command)
        if done.returncode == 6:  # It takes the mounts for live ones for a minute.
            time.sleep(62)
            done = rig.tarn(*command)
        rig.expect(done.returncode == 0, f"after unmounts with status {unmounts}, {command[0]} says: {' '.join(done.stderr.split())[:200]}")
