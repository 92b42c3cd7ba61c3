"""Every fsync through a descriptor that has long been open fails, once an unrelated symbolic link is lost, if anybody on its mount had just read the file.

The link's maker dies while this mount stalls. Paths are doubted by the inode's last opening (`last_openings` in `mount/in_use.rs`), even one that has been closed again,
and the doubt falls on all its descriptors. It could spare those that were opened before the link was known.
"""
import os
import signal
import threading

IS_READ = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    linker, writer, other = rig.mount("linker", env=held), rig.mount("writer", env=held), rig.mount("other")
    database = os.open(writer / "database", os.O_RDWR | os.O_CREAT)
    os.fsync(database)
    may_store.clear()
    os.symlink("elsewhere", linker / "link")
    os.lstat(writer / "link")
    if IS_READ:
        (writer / "database").read_text()
    rig.pause("writer")
    os.kill(rig.pids["linker"], signal.SIGKILL)
    os.listdir(other)
    may_store.set()
    rig.resume("writer")
    for attempt in "first", "second":
        try:
            os.write(database, b"work"), os.fsync(database)
        except OSError as error:
            rig.expect(False, f"the {attempt} fsync failed: {error.strerror}")
