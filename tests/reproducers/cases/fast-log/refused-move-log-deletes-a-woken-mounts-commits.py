"""A `tarn move-log` that fails because a frozen mount has woken leaves that mount's commits alone."""
import os
import subprocess
import threading
import time

import fast_logs

TIMEOUT = 240


def run(rig):
    log = fast_logs.start(rig, latency="2-5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old").write_bytes(b"old")
    (b / "old").read_bytes()
    rig.pause("b")
    rig.umount("a").check_returncode()
    time.sleep(62)  # Until then the command refuses at once.
    asked, closed = threading.Event(), threading.Event()

    def delay_listing(_method, path, _headers, forward):
        early = os.environ.get("CONTROL") and forward()
        if "list-type" in path:
            asked.set()
            closed.wait()
        return early or forward()

    env = rig.env | {"TARN_LOG_ENDPOINT_URL": rig.proxy(delay_listing, log)["AWS_ENDPOINT_URL"]}
    command = subprocess.Popen([rig.binary, "move-log", rig.url, "--remove"], env=env)
    while not asked.wait(0.1) and command.poll() is None:
        pass
    if command.poll() == 0:
        return  # The log has been moved, and the mount left behind.
    rig.resume("b")
    try:
        (b / "new").write_bytes(b"new")
    except OSError:
        return  # Nothing was confirmed.
    finally:
        closed.set()
    status = command.wait()
    rig.kill("b")
    new = rig.mount("c") / "new"
    rig.expect(new.exists() and new.read_bytes() == b"new", f"a closed file is gone, after a move-log that exited with {status}")
