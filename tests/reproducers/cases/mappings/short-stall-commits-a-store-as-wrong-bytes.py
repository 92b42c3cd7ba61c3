"""If a mount stalls while another writes other bytes of a page that it has stored to, `msync` saves those stores or fails."""
import mmap
import os
import threading
import time


def run(rig):
    rig.start(latency="3")
    b, a = rig.mount("b"), rig.mount("a")
    for name, offsets in ("one", [100]), ("two", [100, 200]):
        (b / name).write_bytes(b"HEAD".ljust(4096, b"."))
        pages = mmap.mmap(file := os.open(a / name, os.O_RDWR), 0)
        for offset in offsets:
            pages[offset:offset + 4] = b"mine"
        os.pread(file, 4096, 0)  # This has the page written back.
        if not os.environ.get("CONTROL"):
            rig.pause("a")
        (timer := threading.Timer(4, rig.resume, ["a"])).start()
        with open(b / name, "r+b") as other:
            os.pwrite(other.fileno(), b"your", 2000)
        timer.join()
        time.sleep(1)
        try:
            pages.flush()
        except OSError as error:
            rig.expect("panicked" not in rig.log("a"), f"{name}: the daemon panicked, and msync said `{error.strerror}`")
            continue
        found = [(b / name).read_bytes()[offset:offset + 4] for offset in offsets]
        rig.expect(set(found) == {b"mine"}, f"{name}: msync succeeded, and `mine` was saved as {found}")
