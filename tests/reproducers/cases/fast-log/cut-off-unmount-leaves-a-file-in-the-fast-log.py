"""If a mount that cannot reach the steward unmounts with status 0, what it has synced survives the loss of the fast log and of the steward."""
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
