"""Pages that a daemon was fetching as it was paused do not reach a sendfile that begins after another mount has rewritten and closed their file."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

FILES, SIZE = 4, 1 << 20


def send(file):
    sent = os.memfd_create("sent")
    return os.pread(sent, os.sendfile(sent, file, 0, 3), 0)


def run(rig):
    rig.start(latency="5")
    writer = rig.mount("writer")
    for name in range(FILES):
        (writer / str(name)).write_bytes(b"old" + os.urandom(SIZE))
    rig.umount("writer")
    may_fetch = threading.Event()
    may_fetch.set()

    def hold(method, path, headers, forward):
        if "pack/" in path:
            may_fetch.wait()
        return forward()

    a = rig.mount("a", env=rig.proxy(hold))
    b = rig.mount("b", env=rig.proxy(hold))
    for name in map(str, range(FILES)):
        may_fetch.clear()
        file = os.open(b / name, os.O_RDONLY)
        with ThreadPoolExecutor() as pool:
            pool.submit(send, file)
            time.sleep(0.3)
            rig.pause("b")
            may_fetch.set()
            with open(a / name, "r+b") as other:
                other.write(b"new")
            late = [pool.submit(send, file) for _ in range(4)]
            time.sleep(0.3)
            rig.resume("b")
            rig.expect(all(it.result() == b"new" for it in late), "sendfile gave the old bytes")
        os.close(file)
