"""A mount with deferred closes makes a directory at the path of a link, and stalls twice before storing it. Another mount
reads through the link in the first stall, and renames its target in the second. The first does not lapse.
"""
import os
import threading
import time

IS_RENAMED = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    reader, editor = rig.mount("reader"), rig.mount("editor", "--async-close", env=held)
    (editor / "versions/1").mkdir(parents=True), (editor / "versions/1/file").write_text("1")
    (editor / "work").mkdir(), (editor / "work/current").symlink_to("../versions/1")
    os.fsync(os.open(editor, os.O_RDONLY))
    may_store.clear()
    (editor / "work").rename(editor / "old")
    (editor / "work/current").mkdir(parents=True), (editor / "work/current/file").write_text("2")
    rig.pause("editor")
    (reader / "work/current/file").read_text()
    rig.resume("editor")
    try:
        (editor / "work/current/file").read_text()
        time.sleep(0.5)
        rig.pause("editor")
        (reader / "work/current/file").read_text()
        if IS_RENAMED:
            (reader / "versions/1").rename(reader / "versions/0")
        may_store.set()
        rig.resume("editor")
        os.fsync(os.open(editor, os.O_RDONLY))
    except OSError as error:
        rig.expect(False, f"after its stalls, the mount gave: {error.strerror}")
