"""If an fsync and a close succeed, the file is at the path that made it.

The steward renames a directory, and another mount follows the new name and makes a file two levels down. The steward dies, and the other
stalls for a moment, before either has stored anything.
"""
import os
import signal
import threading

STALLS = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    renamer, writer, reader = rig.mount("renamer", env=held), rig.mount("writer", env=held), rig.mount("reader")
    (renamer / "draft/inner").mkdir(parents=True)
    (renamer / "draft/inner/first").write_text("")
    may_store.clear()
    os.rename(renamer / "draft", renamer / "final")
    file = os.open(writer / "final/inner/file", os.O_WRONLY | os.O_CREAT)
    os.write(file, b"work")
    if STALLS:
        rig.pause("writer")
    os.kill(rig.pids["renamer"], signal.SIGKILL)
    os.listdir(reader)
    may_store.set()
    rig.resume("writer")
    try:
        os.fsync(file), os.close(file)
    except OSError:
        return
    rig.expect((reader / "final/inner/file").exists(), "fsync and close succeeded, and the file is not at its path")
