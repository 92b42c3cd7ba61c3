"""If a rename that a stalled mount had followed is lost, only the files that it may have reached that way fail their `fsync`, and their bytes are kept."""
import contextlib
import os
import signal
import threading
import time


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    renamer, writer, reader = rig.mount("renamer", env=held), rig.mount("writer", env=held), rig.mount("reader")
    (renamer / "draft/inner").mkdir(parents=True)
    (renamer / "draft/inner/file").write_text("")
    older = os.open(writer / "older", os.O_WRONLY | os.O_CREAT)
    os.fsync(older)
    may_store.clear()
    os.rename(renamer / "draft", renamer / "final")
    below = os.open(writer / "final/inner/file", os.O_WRONLY)
    os.write(below, b"work"), os.write(older, b"work")
    rig.pause("writer")
    os.kill(rig.pids["renamer"], signal.SIGKILL)
    os.listdir(reader)
    may_store.set()
    rig.resume("writer")
    began = time.monotonic()
    os.fsync(older), (writer / "newer").write_text("work")
    rig.expect(time.monotonic() - began < 20, "other files waited for the renamer to be given up")
    with contextlib.suppress(OSError):
        os.fsync(below)
        rig.expect((reader / "final").exists(), "fsync succeeded, and the file is not at its path")
    path = "final" if (reader / "final").exists() else "draft"
    rig.expect((reader / path / "inner/file").read_text() == "work", "the bytes were dropped with the path")
