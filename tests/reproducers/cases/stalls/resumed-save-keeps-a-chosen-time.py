"""A stall moves no file's time, and no mount reads a file's old bytes during it.

Several files are saved in several ways, and their mount stalls before it has stored that. Another mount reads all the files but one.
With deferred closes such a rename returns before it is stored.
"""
import os
import threading
import time

CHOSEN = 1_000_000_000 * 10**9


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    reader, editor = rig.mount("reader"), rig.mount("editor", "--async-close", env=held)
    (editor / "src").mkdir()
    source = editor / "src"
    names = "chosen", "unread", "chmod", "backup", "touched"
    for name in names:
        (source / name).write_text("old")
        with open(source / f"{name}.new", "w") as file:
            file.write("new"), file.flush(), os.fchmod(file.fileno(), 0o600)
    os.utime(source / "chosen.new", ns=(CHOSEN, CHOSEN))
    time.sleep(1)

    may_store.clear()
    os.rename(source / "backup", source / "backup~")
    os.utime(source / "touched")
    for name in names[:-1]:
        os.rename(source / f"{name}.new", source / name)
    os.chmod(source / "chmod", 0o640)
    first = {name: (source / name).stat().st_mtime_ns for name in (*names, "backup~")}
    rig.pause("editor")
    for name in set(names) - {"unread"}:
        expected = "old" if name == "touched" else "new"
        rig.expect((reader / "src" / name).read_text() == expected, f"{name}: another mount read the old file")
    may_store.set()
    rig.resume("editor")
    (editor / "afterwards").write_text("It has not lapsed.")

    for name, before in first.items():
        after = (reader / "src" / name).stat().st_mtime_ns
        rig.expect(after == before, f"{name}: its time has moved")
