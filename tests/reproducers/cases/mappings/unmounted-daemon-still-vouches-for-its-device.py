"""A daemon that outlives its mount no longer tells the others that it saves what is read from its device, which another filesystem may have by then."""
import contextlib
import subprocess
import time
from pathlib import Path


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a")

    def vouches():
        lines = []
        for info in Path(f"/proc/{rig.pids['a']}/fdinfo").glob("*"):
            with contextlib.suppress(OSError):
                lines += info.read_text().splitlines()
        return any(line.startswith("lock:") and int(line.split()[-2]) >= 1 << 32 for line in lines)

    (a / "file").write_text("saved")
    assert vouches()
    rig.control(down=True)  # The daemon cannot leave the volume.
    subprocess.run(["umount", "--lazy", a], check=True)
    while "has been unmounted" not in rig.log("a"):
        time.sleep(0.05)
    deadline = time.monotonic() + 10
    while vouches() and time.monotonic() < deadline:
        time.sleep(0.05)
    rig.expect(not vouches(), "it still has its device's lock")
