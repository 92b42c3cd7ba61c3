"""After another mount's truncation has raced with a synchronous append, `lseek(SEEK_END)` keeps giving the old size plus that record. A record that is written there follows zeros that nobody wrote.

Kind: wrong-answer
Needs: plain use (on that mount the file is also open for reading, and with `O_WRONLY | O_DSYNC`)
Promise: 25, that with no fault several mounts' calls leave a file as on a disk, and 2. crates/fuse/README.md says that a seek to the end is held back
until the kernel has taken the new size.
Cause: not traced. It needs a handle that writes through the kernel's pages. The kernel ends the append with its old size plus the record, but the
mirror seems to count the smaller size as taken. So `catch_up` brings nothing, and `under_lock` in crates/mirror/src/mirror/paged_writers.rs then voids the
reply to the seek's GETATTR, which would have mended it. An `fstat` does mend it.
Fix: count the kernel's copy as out of date after a WRITE that ends beyond a size which was told while it was under way.
Seen: 3 of 3 runs; the control, whose calls do not overlap, held in 1 of 1.
"""
import os
import threading
import time


def run(rig):
    rig.start(latency="1")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "log").touch()
    os.open(a / "log", os.O_RDONLY)
    seeker = os.open(a / "log", os.O_WRONLY | os.O_DSYNC)
    appender = os.open(a / "log", os.O_WRONLY | os.O_DSYNC | os.O_APPEND)
    for turn in range(200):
        os.truncate(b / "log", 1000)
        os.lseek(seeker, 0, os.SEEK_END)
        truncation = threading.Thread(target=os.truncate, args=(b / "log", 0))
        truncation.start()
        truncation.join(None if os.environ.get("CONTROL") else turn % 10 * 0.0002)
        os.write(appender, b"one\n")
        truncation.join()
        size = (b / "log").stat().st_size
        if os.lseek(seeker, 0, os.SEEK_END) != size:
            time.sleep(2)
            end = os.lseek(seeker, 0, os.SEEK_END)
            os.write(seeker, b"two\n")
            zeros = (b / "log").read_bytes().count(0)
            rig.expect(False, f"in turn {turn} a seek missed the end of a file of {size} bytes. One 2 s later gave {end}, and a write there left {zeros} zeros")
            return
