"""A read-only mount that has no steward, and whose store is slow, shows a file's old bytes after a writer has arrived, rewritten it and closed it.

A slow look gives pages a longer term than the writer waits, or each would go before the next had come (journal/bugs/polling-mount-keeps-old-pages.md).
"""
import threading
import time


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "file").write_bytes(b"old")
    rig.umount("writer")
    is_slow, has_looked_slowly = threading.Event(), threading.Event()

    def delay(method, path, headers, forward):
        reply = forward()
        if is_slow.is_set() and path.endswith("/head"):
            time.sleep(1)
            has_looked_slowly.set()
        return reply

    look = rig.mapper(rig.mount("reader", "--read-only", env=rig.proxy(delay) | {"AWS_ACCESS_KEY_ID": "reader"}) / "file")
    assert look() == b"old"
    is_slow.set()
    has_looked_slowly.wait()
    (rig.home / "reader/file").stat()
    assert look() == b"old"
    rig.cut("reader")
    with open(rig.mount("writer") / "file", "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after another mount's close")
