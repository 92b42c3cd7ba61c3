"""A mount that stalls in a close which moves appends must not lapse because another stalls too, if that one has only read a different file."""
import contextlib
import os
import threading

READER_STALLS = True


def run(rig):
    rig.start(latency="5")
    may_store, is_storing = threading.Event(), threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else is_storing.set())
    appender, writer, reader = rig.mount("appender"), rig.mount("writer", env=held), rig.mount("reader")
    for name in "other", "log":
        (appender / name).write_bytes(b"")
    file, closed = os.open(writer / "log", os.O_WRONLY), []
    os.write(file, b"a line that is written in place\n")
    with open(appender / "log", "ab") as log:
        log.write(b"a record\n")

    def close():
        with contextlib.suppress(OSError):
            closed.append(os.close(file))

    may_store.clear()
    closing = threading.Thread(target=close)
    closing.start()
    is_storing.wait()
    rig.pause("writer")
    os.stat(appender / "log")  # This waits until the writer is suspended.
    (reader / "other").read_bytes()
    if READER_STALLS:
        rig.pause("reader")
    may_store.set()
    rig.resume("writer")
    closing.join()
    rig.expect(closed, "the close failed, and its mount has lapsed")
