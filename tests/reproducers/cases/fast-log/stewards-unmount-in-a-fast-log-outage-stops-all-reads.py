"""While the fast log is down, the steward's clean unmount makes every read on the other mounts give EIO, although all files are in the main bucket.

Until then, and if another mount leaves instead, reads work.

Kind: broken-promise
Needs: one ordinary fault (the fast log is down)
Promise: operations.md#a-fast-log gives only these effects of a log that is down: "Closes and fsyncs wait, and fail after 40 s. No mount lapses, and no writable mount can start." Also 97, "After a clean unmount no file needs it".
Cause: read, not traced. The steward leaves with no successor, and `Election::consider` (coordination/src/election.rs) lets no mount that `is_cut_off_from_log` take
    over. Only a mount with read-only keys polls.
Fix: let such a mount poll, or take over, if all is checkpointed. Or have the unmount wait or refuse, or list this.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
