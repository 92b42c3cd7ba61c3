"""While the store takes the head but no segments, a swap of a link holds up listings of its directory.

Such a rename returns only once it is stored, and the kernel keeps the directory locked until then (journal/bugs/make-misses-old-times-put-in-place.md).
"""
import os
import threading
import time

from rig import sh


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    a = rig.mount("a", env=held)
    os.symlink("1", a / "current"), os.symlink("2", a / "next")
    sh("sync", a)
    may_store.clear()
    swap, listing = threading.Thread(target=os.rename, args=(a / "next", a / "current")), threading.Thread(target=os.listdir, args=(a,))
    swap.start(), time.sleep(0.5)
    listing.start(), listing.join(5)
    rig.expect(not listing.is_alive(), "a listing waited for the store")
    may_store.set()
    swap.join(), listing.join()
