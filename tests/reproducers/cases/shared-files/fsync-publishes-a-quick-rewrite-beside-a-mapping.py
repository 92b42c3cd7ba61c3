"""Another mount's `fsync` lets a quick rewrite finish, though the rewriter's mount has the file mapped and must be asked to save it.

It does not wait for ever for a rewrite that is slow, and saves what that has written.
"""
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

ROUNDS = 30
SYNCERS = 3


def keep_syncing(path, stop):
    with open(path, "rb") as file:
        while not stop.is_set():
            os.fsync(file.fileno())


def map_for_writing(path):
    with open(path, "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 1)
    assert mapping[:1]
    return mapping


def look_during_rewrite(path, elsewhere, text):
    """What is seen `elsewhere` half-way, or `None` if the machine was too slow for the rewrite to have its second."""
    began = time.monotonic()
    file = os.open(path, os.O_WRONLY | os.O_TRUNC)
    time.sleep(0.1)
    found = elsewhere.read_bytes()
    took = time.monotonic() - began
    os.write(file, text), os.close(file)
    return found if took < 1 else None


def run(rig):
    rig.start(latency="5")
    reader, writer = rig.mount("reader") / "file", rig.mount("writer") / "file"
    syncers = [rig.mount(f"syncer{number}") / "file" for number in range(SYNCERS)]
    writer.write_bytes(b"0")
    stop, looks = threading.Event(), []
    with ThreadPoolExecutor() as pool:
        syncs = [pool.submit(keep_syncing, path, stop) for path in syncers]
        try:
            while len(looks) < ROUNDS:
                old = writer.read_bytes()
                mapping = None if os.environ.get("CONTROL") else map_for_writing(writer)
                time.sleep(0.05)
                found = look_during_rewrite(writer, reader, b"%d" % (int(old) + 1))
                if found is not None:
                    looks.append((old, found))
        finally:
            stop.set()
        for sync in syncs:
            sync.result()
    wrong = [(old, found) for old, found in looks if found != old]
    rig.expect(not wrong, f"{len(wrong)} of {ROUNDS} rewrites were seen half done, as (old, found): {wrong[:3]}")

    mapping = map_for_writing(writer)
    os.write(os.open(writer, os.O_WRONLY | os.O_TRUNC), b"slow")
    mapping[:1] = b"f"
    with open(syncers[0], "rb") as file:
        os.fsync(file.fileno())
    rig.kill("writer")
    rig.expect(reader.read_bytes() == b"flow", "an fsync did not save a slow rewrite")
