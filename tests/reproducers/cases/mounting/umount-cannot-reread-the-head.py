"""The last mount closes a volume with a chunk that is stranded in its fast log, and from then on cannot read the head. Its unmount still fails.
That of a read-only mount afterwards succeeds, since it has left nothing there.
"""
import os
import threading


def run(rig):
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log-store", "--latency-ms", "2")
    rig.start("--read-only-keys", "--log", "s3://fast/log", latency="5")
    is_leaving = threading.Event()

    def damage(method, path, headers, forward):
        status, headers, body = forward()
        return status, headers, bytes(len(body)) if status == 206 else body

    def hide_head(method, path, headers, forward):
        is_hidden = is_leaving.is_set() and method == "GET" and path.endswith("/head")
        return (403, [], b"<Error><Code>AccessDenied</Code></Error>") if is_hidden else forward()

    rig.mount("a", env=rig.proxy(hide_head) | {"TARN_LOG_ENDPOINT_URL": rig.proxy(damage, log)["AWS_ENDPOINT_URL"]})
    (rig.mount("b") / "file").write_bytes(os.urandom(10_000))
    (rig.home / "b/later").mkdir()  # Its round trip follows the news that the file is stored, without which the steward stores its own intact copy.
    rig.kill("b")  # An unmount would wait for a checkpoint, and give that its intact copy.
    is_leaving.set()
    unmount = rig.umount("a")
    assert "part of a file is lost" in rig.log("a"), "no chunk was stranded"
    rig.expect(unmount.returncode, "the unmount succeeded with a file that is only in the fast log")

    rig.mount("reader", "--read-only", env=rig.proxy(lambda method, path, headers, forward: forward() if method == "GET" else (403, [], b"")))
    unmount = rig.umount("reader")
    rig.expect(unmount.returncode == 0, f"a read-only mount's unmount fails: {unmount.stderr.splitlines()[:1]}")
