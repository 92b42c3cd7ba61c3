"""A watched program can be run while the events of another mount's writes to it are raised."""
import errno
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import warming

IN_CLOSE_WRITE, IN_MODIFY = 0x8, 0x2
WRITES = 150


def run(rig):
    rig.start(latency="0-1")
    here, there = rig.mount("a"), rig.mount("b")
    shutil.copy("/bin/true", here / "program")
    warming.warm(here / "program", here)
    watcher = warming.libc.inotify_init()
    assert warming.libc.inotify_add_watch(watcher, bytes(here), IN_CLOSE_WRITE | IN_MODIFY) > 0

    def write():
        for _ in range(WRITES):
            with open(there / "program", "r+b") as file:
                file.write(b"\x7fELF")
            os.read(watcher, 4096)

    with ThreadPoolExecutor() as pool:
        writing, refusals = pool.submit(write), 0
        while not writing.done():
            try:
                subprocess.run([here / "program"], check=True)
            except OSError as error:
                if error.errno != errno.ETXTBSY:
                    raise
                refusals += 1
        writing.result()
    rig.expect(not refusals, f"{refusals} of its starts gave ETXTBSY")
