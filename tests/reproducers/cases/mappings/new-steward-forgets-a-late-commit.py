"""If the steward dies while the commit of a last unmapping is uploading, a third mount that has the file's lease reads the old bytes.

A mount forgets all announcements at its welcome, and serves calls before the releasing mount has repeated its own. That is a race.
It could keep each until that mount has answered, or is known to hold nothing.
"""
import threading
import time

from late_mappings import SIZE, first_byte, hold_uploads, store


def run(rig):
    rig.start()
    env, go = hold_uploads(rig)
    _, b, a = rig.mount("steward"), rig.mount("b"), rig.mount("a", env=env)
    (a / "file").write_bytes(b"o" * SIZE)
    go.clear()
    unmap = store(a / "file")
    assert first_byte(b / "file") == b"o"
    unmap()
    rig.kill("steward")
    seen = []
    readers = [threading.Thread(target=lambda: seen.append(first_byte(b / "file"))) for _ in range(30)]
    for reader in readers:
        reader.start()
        time.sleep(0.04)
    time.sleep(4)
    go.set()
    for reader in readers:
        reader.join()
    rig.expect(b"o" not in seen, "another mount read the old bytes after the unmapping")
