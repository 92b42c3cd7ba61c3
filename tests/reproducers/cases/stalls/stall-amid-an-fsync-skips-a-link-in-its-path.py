"""If an fsync succeeds, its file is at the path that opened it, though the call was waiting for another mount's link when both mounts failed."""
import contextlib
import os
import signal
import threading


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    linker, syncer, reader = rig.mount("linker", env=held), rig.mount("syncer", env=held), rig.mount("reader")
    (linker / "release").mkdir()
    (linker / "release/file").write_text("work")
    may_store.clear()
    os.symlink("release", linker / "current")
    file, synced = os.open(syncer / "current/file", os.O_RDONLY), []

    def sync():
        with contextlib.suppress(OSError):
            synced.append(os.fsync(file))

    syncing = threading.Thread(target=sync)
    syncing.start()
    syncing.join(0.2)
    rig.pause("syncer")
    os.kill(rig.pids["linker"], signal.SIGKILL)
    os.listdir(reader)
    may_store.set()
    rig.resume("syncer")
    syncing.join()
    rig.expect(not synced or (reader / "current/file").exists(), "fsync succeeded, and the file is not at its path")
