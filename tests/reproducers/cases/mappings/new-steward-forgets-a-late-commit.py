"""If the steward dies while the commit of a last unmapping is uploading, no read that begins after the unmapping gives the old bytes."""
import threading
import time

from late_mappings import SIZE, first_byte, hold_uploads, store


def run(rig):
    rig.start()
    env, go = hold_uploads(rig)
    _, b, a = rig.mount("steward"), rig.mount("b"), rig.mount("a", env=env)
    (a / "file").write_bytes(b"o" * SIZE)
    unmap, seen = store(a / "file", is_written_back=False), []
    assert first_byte(b / "file") == b"o"

    def unmap_and_read():
        unmap()
        for _ in range(30):
            seen.append(first_byte(b / "file"))
            time.sleep(0.04)

    go.clear()
    (reader := threading.Thread(target=unmap_and_read)).start()
    time.sleep(1)
    rig.kill("steward")
    time.sleep(5)
    go.set()
    reader.join()
    rig.expect(seen == [b"n"] * 30, "another mount read the old bytes after the unmapping")
