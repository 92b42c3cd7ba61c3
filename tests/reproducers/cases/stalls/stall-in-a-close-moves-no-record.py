"""A record that a read has shown keeps its offset when a mount that stalled in the middle of a close is back, even if the reader has stalled too.

If the record was appended before that close's write, the close succeeds. If it has taken that write's place during the stall, the close fails.
"""
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from lost_tokens import succeeds

LINE, RECORD = b"a line that is written in place\n", b"a record\n"


def append(path):
    with open(path, "ab") as log:
        log.write(RECORD)


def stall(rig, scene, is_contested, read, reader_stalls):
    url = f"s3://b/{scene}"
    rig.tarn("create", url, check=True)
    may_store, is_storing = threading.Event(), threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else is_storing.set())
    appender, writer, reader = (rig.mount(f"{scene}-{name}", url=url, env=env) for name, env in (("a", None), ("w", held), ("r", None)))
    for name in "other", "log":
        (appender / name).write_bytes(b"")
    file = os.open(writer / "log", os.O_WRONLY)
    os.write(file, LINE)
    if not is_contested:
        append(appender / "log")
        os.pwrite(file, LINE.upper(), 0)
    may_store.clear()
    closing = ThreadPoolExecutor().submit(succeeds, os.close, file)
    is_storing.wait()
    rig.pause(writer.name)
    os.stat(appender / "log")  # This waits until the writer is suspended.
    if is_contested:
        append(appender / "log")
    shown = (reader / read).read_bytes()
    if reader_stalls:
        rig.pause(reader.name)
    may_store.set()
    rig.resume(writer.name)
    is_saved = closing.result()
    rig.resume(reader.name)
    final = (reader / "log").read_bytes()
    rig.expect(is_saved != is_contested, f"{scene}: the close {'succeeded' if is_saved else 'failed'}")
    rig.expect(final == (RECORD if is_contested else LINE.upper() + RECORD), f"{scene}: the log is {final}")
    rig.expect(read != "log" or shown.index(RECORD) == final.index(RECORD), f"{scene}: a read showed {shown}, and the log then became {final}")


def run(rig):
    rig.start(latency="5")
    stall(rig, "read", is_contested=False, read="log", reader_stalls=False)
    stall(rig, "unread", is_contested=False, read="other", reader_stalls=True)
    stall(rig, "contested", is_contested=True, read="log", reader_stalls=False)
    stall(rig, "both", is_contested=True, read="log", reader_stalls=True)
