"""A read-only mount that has no steward goes on serving a mapping while each read of the head takes a second."""
import threading
import time


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old")
    rig.umount("writer")
    is_slow = threading.Event()

    def delay(method, path, headers, forward):
        reply = forward()
        if is_slow.is_set() and path.endswith("/head"):
            time.sleep(1)
        return reply

    look = rig.mapper(rig.mount("reader", "--read-only", env=rig.proxy(delay) | {"AWS_ACCESS_KEY_ID": "reader"}) / "file")
    is_slow.set()
    for _ in range(40):
        rig.expect(look(10) == b"old", "a mapped page did not come")
        time.sleep(0.25)
