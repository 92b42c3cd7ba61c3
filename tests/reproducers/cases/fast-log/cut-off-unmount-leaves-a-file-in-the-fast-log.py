"""A mount that cannot reach the steward syncs a file, and `tarn umount` succeeds 30 s later. The fast log is then lost with the steward, and the synced bytes are gone.

Kind: lost-data
Needs: two faults (a cut between mounts, and the loss of the log's zone with the steward just after the unmount)
Promise: 97, "After a clean unmount no file needs it", and 96, that only about 10 s are lost.
Cause: read, and seen in the logs. The mount waits for a checkpoint until its lease runs out, and lapses. `await_goodbye` (coordination/src/mount/life_cycle.rs) takes
    the writer's end for a goodbye, although the steward has only just read its lane. The last release gave up after 10 s, with status 1.
Fix: have `leave` fail if the writer has lapsed while it had anything `stored_beyond_index`.
Seen: 3 of 3 runs, and 1 of 3 without the slow checkpoints; the control held in 1 of 1 each way.
"""
import os
import time


def slow_checkpoints(method, path, headers, forward):
    time.sleep(1 if method == "PUT" and "/index/" in path else 0)
    return forward()


def run(rig):
    rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "2-5")
    rig.start("--log", "s3://l/v")
    rig.mount("a", env=rig.proxy(slow_checkpoints))
    with open(rig.mount("b") / "file", "wb", buffering=0) as file:
        file.write(b"first"), os.fsync(file.fileno())
        if not os.environ.get("CONTROL"):
            rig.cut("b", store=False)
        file.write(b" second"), os.fsync(file.fileno())
    synced = time.monotonic()
    if rig.umount("b").returncode:
        return
    age = time.monotonic() - synced
    rig.kill("a"), rig.kill("log")
    rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("empty")
    while rig.tarn("move-log", rig.url, "--remove", "--accept-loss").returncode:
        time.sleep(2)  # It takes a dead mount for a live one for a minute.
    path = rig.mount("c") / "file"
    found = path.read_bytes() if path.exists() else None
    rig.expect(found == b"first second", f"the unmount succeeded {age:.0f} s after the close, and the file holds {found}")
