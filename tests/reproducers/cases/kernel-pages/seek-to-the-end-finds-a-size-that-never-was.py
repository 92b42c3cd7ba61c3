"""After another mount's truncation has raced with a synchronous append, `lseek(SEEK_END)` finds the file's true end."""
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
