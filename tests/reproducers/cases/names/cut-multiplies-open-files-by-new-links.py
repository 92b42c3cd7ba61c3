"""A cut of a few seconds must not take a daemon over 1 GiB, though it has just seen 4,000 new symbolic links and then opened 4,000 files."""
import os
import resource
import threading
import time
from pathlib import Path

COUNT = 4000
OPENS_AFTERWARDS = True


def run(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * COUNT, 2 * COUNT))
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    linker, reader = rig.mount("linker", env=held), rig.mount("reader", env=held)
    (linker / "files").mkdir(), (linker / "links").mkdir()
    for number in range(COUNT):
        os.mknod(linker / f"files/{number}")
    os.fsync(os.open(linker, os.O_RDONLY))

    def open_files():
        for number in range(COUNT):
            os.open(reader / f"files/{number}", os.O_RDONLY)

    if not OPENS_AFTERWARDS:
        open_files()
    may_store.clear()
    for number in range(COUNT):
        os.symlink("somewhere", linker / f"links/{number}")
    for link in (reader / "links").iterdir():
        link.lstat()
    if OPENS_AFTERWARDS:
        open_files()
    rig.cut("reader")
    may_store.set()
    (linker / "links/another").mkdir()
    time.sleep(4)
    rig.heal("reader")
    (reader / "afterwards").write_text("")
    peak = int(Path(f"/proc/{rig.pids['reader']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    rig.expect(peak < 1024, f"the daemon took {peak} MiB")
