"""An fsync through a descriptor that was open before an unrelated symbolic link was made must succeed when that link is lost, even if another program has just read the file.

The link's maker dies while this mount stalls.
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
