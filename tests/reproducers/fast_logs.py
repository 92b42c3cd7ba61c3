"""A volume with a fast log, and the loss of that log."""
import os
import subprocess
import time


def start(rig, *flags, **options):
    """Returns the log's endpoint."""
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "2-5", *options.get("store_flags", ()))
    rig.start("--log", "s3://l/v", *flags, **options)
    return log


def empty(rig, log, outage):
    """The log's bucket comes back empty after so many seconds."""
    os.kill(rig.pids["log"], 9)
    time.sleep(outage)
    subprocess.Popen([rig.binary, "store", "--dir", rig.home / "empty", "--listen", log.removeprefix("http://"), "--no-sync"],
                     stdout=subprocess.PIPE, env=rig.env).stdout.readline()


def accept_loss(rig, names):
    """Kills those of these mounts that are alive, takes the log away, and returns a new mount."""
    for name in rig.pids.keys() & set(names):
        rig.kill(name)
    while rig.tarn("move-log", rig.url, "--remove", "--accept-loss").returncode:
        time.sleep(5)  # It takes a dead mount for a live one for a minute.
    return rig.mount("later")
