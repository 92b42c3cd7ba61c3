"""An append that a read has shown moves, if one mount stalls in the middle of a close, and the mount that reads then stalls or dies.

A read is reported to an absent writer only when its mount writes, leaves or gives back the lease (`mount/uses.rs`). One that loses its leases says nothing, and the redo
takes the file for unread. Taking all that a suspended mount held to have been read was tried, and lapsed mounts for nothing.
"""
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
    (appender / "log").write_bytes(b"")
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
    shown = (reader / "log").read_bytes()
    if READER_STALLS:
        rig.pause("reader")
    may_store.set()
    rig.resume("writer")
    closing.join()
    rig.resume("reader")
    final = (reader / "log").read_bytes()
    rig.expect(not closed or final.startswith(shown), f"a read showed {shown}, and the log then became {final}")
