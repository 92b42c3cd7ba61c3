"""A time that a program has chosen for a directory must outlast a short cut, though another mount had made a name there just before, and had yet to store it."""
import os
import threading

FIRST_MAKES_A_NAME = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b, a = rig.mount("b", env=held), rig.mount("a", env=held)
    (a / "outer/inner").mkdir(parents=True)
    os.fsync(os.open(a, os.O_RDONLY))
    may_store.clear()
    for directory in ".", "outer":
        if FIRST_MAKES_A_NAME:
            (b / directory / "earlier").mkdir()
    for directory in ".", "outer":
        os.utime(a / directory, (1000, 1000))
    rig.cut("a")
    may_store.set()
    os.stat(b / "outer"), (b / "outer/inner/file").write_text("work")
    rig.heal("a")
    (a / "outer/inner/afterwards").write_text("")
    for directory in ".", "outer":
        rig.expect(os.stat(b / directory).st_mtime == 1000, f"the time that was chosen for '{directory}' has been replaced")
