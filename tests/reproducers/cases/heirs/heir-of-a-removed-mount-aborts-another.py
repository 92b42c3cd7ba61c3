"""The heir of a mount that has been cleared away leaves alone a later mount that has its device number."""
import os
import time
from pathlib import Path

TRIES = 20


def run(rig):
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    for attempt in range(TRIES):
        old, new, config = f"old{attempt}", f"new{attempt}", rig.home / f"config{attempt}"
        number = rig.mount(old, "--restart", env={"AWS_CONFIG_FILE": str(config)}).stat().st_dev
        rig.host(new)
        os.mkfifo(config)  # It stands for whatever makes an heir slow to start.
        rig.kill(old)
        hold = os.open(config, os.O_WRONLY)
        config.unlink()
        other = rig.mount(new, url="s3://b/other")
        # Another mount of this machine may have been given the number, and that heir is then left waiting.
        if other.stat().st_dev == number:
            break
    file = os.open(other / "file", os.O_WRONLY | os.O_CREAT)
    os.close(hold)

    def is_heir(process):
        try:
            return os.fsencode(rig.home / old) in (process / "cmdline").read_bytes().split(b"\0")
        except OSError:
            return False

    while any(map(is_heir, Path("/proc").glob("[0-9]*"))):
        time.sleep(0.1)
    time.sleep(2)
    try:
        os.write(file, b"work")
        os.close(file)
    except OSError as error:
        rig.expect(False, f"a write to another volume's mount failed: {error.strerror}")
