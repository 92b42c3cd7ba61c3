"""A volume's only mount stalls for less than its lease. `tarn rollback` exits with 6, and the mount then saves its open file."""
import contextlib
import os
import subprocess
import time


def run(rig):
    rig.start(latency="2")
    rig.tarn("snapshot", rig.url, "empty", check=True)
    path = rig.mount("a") / "draft"
    writer = subprocess.Popen(["dd", f"of={path}", "bs=4", "conv=fsync", "status=none"], stdin=subprocess.PIPE, bufsize=0)
    writer.stdin.write(b"work")
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        rig.pause("a")
    began = time.monotonic()
    rollback = subprocess.Popen([rig.binary, "rollback", rig.url, "--to", "empty"], env=rig.env)
    with contextlib.suppress(subprocess.TimeoutExpired):
        rollback.wait(20)
    rig.resume("a")
    stall = time.monotonic() - began
    rig.expect(rollback.wait() == 6, f"beside a stall of {stall:.0f} s, the rollback exited with {rollback.returncode}")
    writer.communicate()
    rig.expect(writer.returncode == 0, "the mount could not save its open file")
