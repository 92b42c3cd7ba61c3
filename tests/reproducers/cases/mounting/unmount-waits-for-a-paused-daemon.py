"""An unmount does not wait for a paused daemon, and frees the mount's loop device. Until then the mount table shows the volume's URL."""
import os
import subprocess
import time
from pathlib import Path


def run(rig):
    rig.start(latency="5")
    for name, flags in ("plain", []), ("lazy", ["-l"]):
        mount = rig.mount(name)
        listed = subprocess.check_output(["findmnt", "-nro", "FSTYPE,SOURCE", mount], text=True).split()
        rig.expect(listed == ["fuseblk.tarn", rig.url], f"the table has {listed}")
        device = os.stat(mount).st_dev
        # It rises when the device is freed, whoever takes that next.
        uses = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq")
        ours = uses.read_text()
        rig.pause(name)
        unmount = subprocess.Popen(["umount", "-ci", *flags, mount])
        deadline = time.monotonic() + 20
        while (unmount.poll() is None or uses.read_text() == ours) and time.monotonic() < deadline:
            time.sleep(0.01)
        rig.expect(unmount.poll() == 0, f"a {name} unmount gave {unmount.poll()}")
        rig.expect(uses.read_text() != ours, "the loop device is still taken")
        rig.resume(name)
