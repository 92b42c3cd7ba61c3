"""A call keeps its deadline in an outage, even if it is waiting for its directory to be moved, and a swap of a link holds that up."""
import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or method != "PUT" or "/log/" not in path else None)
    there, here = rig.mount("there"), rig.mount("here", env=held)
    for directory in "left/work", "right", "staging":
        (there / directory).mkdir(parents=True)
    work = os.open(here / "left/work", os.O_RDONLY)
    (there / "left/work").rename(there / "right/work")
    for directory in "staging", "left":
        for name in "01":
            os.symlink(directory, here / directory / name)
    os.fsync(os.open(here / "left", os.O_RDONLY))

    def look_up():
        began = time.monotonic()
        with contextlib.suppress(OSError):
            os.stat("..", dir_fd=work)
        return time.monotonic() - began

    may_store.clear()
    pool = ThreadPoolExecutor()
    for name in "01":
        pool.submit(os.rename, here / "staging" / name, here / "left" / name)
    time.sleep(0.5)
    waited = pool.submit(look_up)
    time.sleep(1)
    rig.control(down=True)
    with contextlib.suppress(TimeoutError):
        waited.result(48)
    may_store.set()
    rig.control(down=False)
    rig.expect(waited.result() < 43, f"a stat of `..` waited for {waited.result():.0f} s")
    pool.shutdown()
