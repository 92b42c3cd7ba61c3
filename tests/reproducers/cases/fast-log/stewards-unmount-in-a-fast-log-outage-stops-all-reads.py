"""While the fast log is down, the other mounts go on reading after the steward's unmount."""
import os
import subprocess
import time


def run(rig):
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "2-5")
    rig.start("--log", "s3://l/v")
    a, b, _ = rig.mount("a"), rig.mount("b"), rig.mount("c")
    (a / "file").write_text("saved")
    time.sleep(13)  # Until it is in the main bucket.
    rig.control(log, down=True)
    time.sleep(3)
    assert (b / "file").read_text() == "saved"
    unmount = rig.umount("c" if os.environ.get("CONTROL") else "a")
    time.sleep(3)
    began = time.monotonic()
    read = subprocess.run(["timeout", "-s", "KILL", "50", "cat", b / "file"], capture_output=True, text=True, check=False)
    rig.expect(read.stdout == "saved", f"after an unmount with status {unmount.returncode}, a read on another mount took {time.monotonic() - began:.0f} s: {read.stderr.rpartition(':')[2].strip()}")
