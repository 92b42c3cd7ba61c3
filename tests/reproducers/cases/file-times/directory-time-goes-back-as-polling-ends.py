"""A read-only mount that has shown a directory's synced change goes on showing it, as it joins a steward that has not heard of it."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor


def make_durably(directory):
    directory.mkdir()
    parent = os.open(directory.parent, os.O_RDONLY)
    os.fsync(parent)
    os.close(parent)


def run(rig):
    rig.start()
    rig.mount("steward")
    writer = rig.mount("writer")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    make_durably(writer / "first")
    time.sleep(0.3)
    rig.cut("writer", store=False)
    make_durably(writer / "second")
    rig.pause("writer")
    rig.pause("steward")
    rig.refuse("reader")
    time.sleep(3)
    polled, is_over = reader.stat(), threading.Event()
    rig.heal("reader")
    shown = {(polled.st_nlink, polled.st_mtime_ns)}

    def watch(delay):
        time.sleep(delay)
        while not is_over.is_set():
            stat = reader.stat()
            shown.add((stat.st_nlink, stat.st_mtime_ns))

    with ThreadPoolExecutor(16) as pool:
        watchers = pool.map(watch, [0.04 * number for number in range(16)])
        time.sleep(1)
        rig.resume("steward")
        time.sleep(5)
        is_over.set()
        list(watchers)
    rig.resume("writer")
    rig.expect(shown == {(4, polled.st_mtime_ns)}, f"nothing changed, yet it showed these link counts and times: {sorted(shown)}")
