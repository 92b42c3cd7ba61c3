"""A mount that stalled in a close costs nothing to a healthy mount that has written the file meanwhile and not yet closed it."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lost_tokens import stalled, succeeds


def run(rig):
    rig.start(latency="5")
    may_store, is_storing = threading.Event(), threading.Event()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else is_storing.set())
    b = rig.mount("b")
    for name, flags in ("write", 0), ("rewrite", os.O_TRUNC), ("append", os.O_APPEND):
        may_store.set(), is_storing.clear()
        (b / name).write_bytes(b"old")
        stalling, healthy = os.open(rig.mount(name, env=held) / name, os.O_WRONLY | flags), os.open(b / name, os.O_WRONLY)
        os.write(stalling, b"stalled")
        may_store.clear()
        closing = ThreadPoolExecutor().submit(succeeds, os.close, stalling)
        is_storing.wait()
        with stalled(rig, name):
            os.write(healthy, b"HEALTHY")
            may_store.set()
        time.sleep(2)
        rig.expect(succeeds(os.close, healthy), f"{name}: the healthy mount's close failed")
        rig.expect(closing.result(), f"{name}: the stalled mount's close failed")
        # Its commit has a second copy, and so comes first.
        expected = b"HEALTHYled" if name == "append" else b"HEALTHY"
        rig.expect((found := (b / name).read_bytes()) == expected, f"{name}: the file holds {found}")
