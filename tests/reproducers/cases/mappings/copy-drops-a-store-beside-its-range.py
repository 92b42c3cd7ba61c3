"""A store to a file's header is kept, though `copy_file_range` is filling the rest of that page."""
import mmap
import os
import threading
import time

HEADER, BODY = 64, 48 << 20


def run(rig):
    rig.start()
    a = rig.mount("a")
    body = os.urandom(BODY)
    (a / "body").write_bytes(body)
    rig.umount("a")
    b = rig.mount("b")
    source, target = os.open(b / "body", os.O_RDONLY), os.open(b / "archive", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, HEADER + BODY)
    pages = mmap.mmap(target, HEADER)

    def copy():
        done = 0
        while done < BODY:
            if os.environ.get("CONTROL"):
                done += os.pwrite(target, os.pread(source, 1 << 20, done), HEADER + done)
            else:
                done += os.copy_file_range(source, target, BODY - done, done, HEADER + done)

    copier = threading.Thread(target=copy)
    copier.start()
    while os.pread(target, 16, HEADER + (2 << 20)) == bytes(16):
        time.sleep(0.001)
    pages[:] = b"H" * HEADER
    assert copier.is_alive(), "the copy ended too soon"
    copier.join()
    pages.flush()
    pages.close()
    os.fsync(target)
    os.close(target)
    found = (rig.mount("c") / "archive").read_bytes()
    rig.expect(found[HEADER:] == body, "the body is wrong")
    rig.expect(found[:HEADER] == b"H" * HEADER, f"msync, fsync and close succeeded, and the header is {found[:8]}")
