"""However long the mount that lost a file's writes is idle, another mount's rename does not replace a saved file with that one. Once the loss is reported, the mount sleeps."""
import contextlib
import os
import signal
import subprocess
import time

from sleepers import await_sleep, is_dormant


def run(rig):
    rig.start(latency="5")
    rig.tarn("create", "s3://b/twin", check=True)
    a, twin = rig.mount("a", "--restart"), rig.mount("twin", "--restart", url="s3://b/twin")
    for mount in a, twin:
        file = os.open(mount / "next", os.O_WRONLY | os.O_CREAT)
        (mount / "file").write_text("old")
        os.write(file, b"new")
        os.kill(rig.pids[mount.name], signal.SIGKILL)
        time.sleep(1)
        with contextlib.suppress(OSError):
            os.close(file)  # As at an exit, where nobody hears of it.
    time.sleep(5)
    subprocess.run(["sync", twin / "next"], check=False, capture_output=True)
    await_sleep(rig, twin)  # The other has been idle for longer.
    print("dormant:", is_dormant(rig, a))
    b = rig.mount("b")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
