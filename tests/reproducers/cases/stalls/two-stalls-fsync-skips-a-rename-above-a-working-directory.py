"""An fsync succeeds while a rename above the program's working directory is missing, if the file is opened only after its mount has stalled.

The program entered the directory by its new name. Doubts about a path are raised only for the inodes that are open at the suspension (`mount/doubts.rs`).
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
    inner = os.open(writer / "final/inner", os.O_PATH)
    if STALLS:
        rig.pause("writer")
    os.kill(rig.pids["renamer"], signal.SIGKILL)
    os.listdir(reader)
    may_store.set()
    rig.resume("writer")
    try:
        file = os.open("file", os.O_WRONLY | os.O_CREAT, dir_fd=inner)
        os.write(file, b"work"), os.fsync(file), os.close(file)
    except OSError:
        return
    rig.expect((reader / "final/inner/file").exists(), "fsync and close succeeded, and the file is not at its path")
