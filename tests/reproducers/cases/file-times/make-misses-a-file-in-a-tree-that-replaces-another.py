"""A stalled mount has made new trees in the places of links, and of trees that it moved aside. Another mount reads the new
files meanwhile, and never their old namesakes. So they all keep their times.
"""
import os
import shutil
import threading

TREES = "moved", "twice", "relative", "absolute"


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    reader, editor = rig.mount("reader"), rig.mount("editor", "--async-close", env=held)
    for tree in "moved", "twice", "first", "second":
        (editor / tree / "inner").mkdir(parents=True)
        for name in "read", "unread", "kept":
            (editor / tree / "inner" / name).write_text("1")
    (editor / "relative").symlink_to("first"), (editor / "absolute").symlink_to(reader / "second")
    os.fsync(os.open(editor, os.O_RDONLY))
    may_store.clear()
    (editor / "moved").rename(editor / "old"), (editor / "twice").rename(editor / "older")
    (editor / "relative").unlink(), (editor / "absolute").unlink()
    (editor / "twice/inner").mkdir(parents=True), shutil.rmtree(editor / "twice/inner")
    for tree in TREES:
        (editor / tree / "inner").mkdir(parents=True)
        for name in "read", "unread":
            (editor / tree / "inner" / name).write_text("2")
    (editor / "old/inner/kept").rename(editor / "moved/inner/kept")
    times = {file: file.stat().st_mtime_ns for tree in TREES for file in (editor / tree / "inner").iterdir()}
    rig.pause("editor")
    for tree in TREES:
        rig.expect((reader / tree / "inner/read").read_text() == "2", f"another mount read the old file in {tree}")
    (reader / "moved/inner/kept").read_text()
    (reader / "built").write_text("")
    may_store.set()
    rig.resume("editor")
    os.fsync(os.open(editor, os.O_RDONLY))
    for file, before in times.items():
        rig.expect(file.stat().st_mtime_ns == before, f"{file.relative_to(editor)} was dated afresh")
