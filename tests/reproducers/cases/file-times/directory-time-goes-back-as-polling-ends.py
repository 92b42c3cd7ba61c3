"""A read-only mount that has shown a directory's synced change goes on showing it, as it joins a steward that has not heard of it."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import sh


def make_durably(directory):
    directory.mkdir()
    parent = os.open(directory.parent, os.O_RDONLY)
    os.fsync(parent)
    os.close(parent)


def run(rig):
    rig.start("--read-only-keys")
    rig.mount("steward")
    writer = rig.mount("writer")
    reader = rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    make_durably(writer / "first")
    time.sleep(0.3)
    sh(*rig.host("steward"), "nft", "table ip apart { chain i { type filter hook input priority 0; ip saddr 10.200.0.3 drop; }; }")
    make_durably(writer / "second")
    for name in "writer", "steward":
        rig.cut(name, peers=False)  # The reader polls only once both have said that they have nothing to store.
    time.sleep(3)
    polled, is_over = reader.stat(), threading.Event()
    rig.pause("writer"), rig.pause("steward")
    sh(*rig.host("steward"), "nft", "delete table ip cut")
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
