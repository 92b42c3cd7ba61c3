"""A slow `read` that `tarn upgrade` has caught returns all of one commit, even if its file shrinks just afterwards."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

SIZE = 96 << 20


def run(rig):
    def hook(method, path, headers, forward):
        reply = forward()
        if method == "GET" and len(reply[2]) > 100_000:
            is_fast.wait(1)
            with link:
                is_fast.wait(len(reply[2]) / 1e6)
        return reply

    link, is_fast, old = threading.Lock(), threading.Event(), os.urandom(SIZE)
    rig.start(latency="2")
    (rig.mount("first") / "file").write_bytes(old)
    rig.umount("first")
    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(hook))
    reading = ThreadPoolExecutor().submit((a / "file").read_bytes)
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        print(rig.tarn("upgrade", a))
    (b / "file").write_bytes(b"new")
    is_fast.set()
    seen = reading.result()
    rig.expect(seen in (old, b"new"), f"a program that read to the end got {len(seen)} bytes of a file that had {SIZE} and then 3")
