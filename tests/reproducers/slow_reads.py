"""One large `read` of a file with more fragments than a daemon keeps track of, which is held up after its first piece."""
import errno
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

FRAGMENTS = 270_000
TAIL = 96 << 20


def read_beside(rig, change):
    """Calls `change` with the file on another mount during the read. Returns the old bytes, and all that was read to the end, or None after EIO."""
    def hook(method, _path, _headers, forward):
        reply = forward()
        if method == "GET" and len(reply[2]) > 100_000 and buffer[0]:
            is_changed.wait(30)
        return reply

    old, is_changed = b"x\0" * FRAGMENTS + os.urandom(TAIL), threading.Event()
    buffer = bytearray(len(old))
    rig.start(latency="0")
    rig.fragment(path := rig.mount("first") / "file", FRAGMENTS)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), old[-TAIL:], 2 * FRAGMENTS)
    rig.umount("first").check_returncode()
    b, a = rig.mount("b"), rig.mount("a", "--restart", env=rig.proxy(hook))
    with open(a / "file", "rb", buffering=0) as file, ThreadPoolExecutor() as pool:
        reading = pool.submit(file.readinto, buffer)
        while not buffer[0] and not reading.done():
            time.sleep(0.001)
        change(b / "file")
        assert not reading.done(), "the read was not held up"
        is_changed.set()
        try:
            return old, buffer[:reading.result()] + file.readall()
        except OSError as error:
            assert error.errno == errno.EIO, error
            return old, None
