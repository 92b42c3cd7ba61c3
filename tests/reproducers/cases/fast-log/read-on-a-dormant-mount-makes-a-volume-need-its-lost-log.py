"""After a fast log is lost with nothing in it, one read on a dormant mount can leave a volume that no command will read.

The volume was closed in good order, and `tarn fsck` and `tarn export` work with the log gone. Two dormant mounts then each read a file, and
both are unmounted with status 0. The second one's reads give EIO once the first has left. Afterwards fsck, export and read-only mounts refuse the volume,
and so does `tarn move-log` unless it is told to accept a loss, although nothing was written.

Kind: broken-promise
Needs: one ordinary fault (the fast log's bucket is lost, or down, while the mounts are dormant)
Promise: 97, "After a clean unmount no file needs it", with operations.md: "lost after a clean unmount: The volume can be read", and 195, "Every promise holds across such a sleep".
Cause: read, not traced. `Mount::start_with` (coordination/src/mount/life_cycle.rs) calls `check_log` before it registers, since a listed writer can be
    dropped only by reading its lane. Waking (`advance_dormancy`, `Supervisor::take_in`) registers with no such check. The steward then leaves the volume to a mount
    that cannot read the lanes, whose `leave` gives up and reports success.
Fix: check the log on waking. Without it, poll as a read-only mount does, or fail the call, and leave the head alone.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
