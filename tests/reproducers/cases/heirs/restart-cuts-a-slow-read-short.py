"""A `read` of over 1 MiB returns all of one commit, though its file shrinks and a daemon with `--restart` is killed during it. CONTROL=1 kills nothing."""
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

SIZE = 96 << 20


def run(rig):
    def hook(method, path, headers, forward):
        reply = forward()
        if method == "GET" and len(reply[2]) > 100_000:
            with link:
                is_fast.wait(len(reply[2]) / 4e6)
        return reply

    link, is_fast, old, buffer = threading.Lock(), threading.Event(), os.urandom(SIZE), bytearray(SIZE)
    rig.start(latency="2")
    (rig.mount("first") / "file").write_bytes(old)
    rig.umount("first")
    b, a = rig.mount("b"), rig.mount("a", "--restart", env=rig.proxy(hook))
    reading = ThreadPoolExecutor().submit(os.readv, os.open(a / "file", os.O_RDONLY), [buffer])
    while buffer[:16] != old[:16]:
        time.sleep(0.01)
    (b / "file").write_bytes(b"new")
    assert not reading.done()
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    is_fast.set()
    count = reading.result()
    rig.expect(buffer[:count] in (old, b"new"), f"one read got {count} bytes of a file that had {SIZE} and then 3")
