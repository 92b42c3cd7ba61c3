"""`fsetxattr` succeeds at once, though a program on its mount opens the file with `O_WRONLY | O_DSYNC` just then, and another mount appends.

It instead keeps the file's lock for some 8 s and gives ESTALE, with no fault. A call by name stalls as long, and is then made again.

The kernel checks permissions while it has the lock. `InodeAttributes::stat` asks whether the caller has it only if a paged writer is open already. If one opens
during `catch_up`, the new size needs that same lock, and only the watch for deadlocks ends the wait. A fix could look at the caller once `bring` meets a paged writer.
"""
import os
import threading
import time

SECONDS = 40


def run(rig):
    rig.start(latency="1")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "log").touch()
    stop, changed = threading.Event(), threading.Event()

    def append():
        while not stop.is_set():
            with open(b / "log", "ab") as log:
                log.write(b"record")

    def keep_opening():
        while not stop.is_set():
            file = os.open(a / "log", os.O_WRONLY | (0 if os.environ.get("CONTROL") else os.O_DSYNC))
            changed.clear(), changed.wait()
            os.close(file)
            time.sleep(0.001)

    for work in append, keep_opening:
        threading.Thread(target=work, daemon=True).start()
    file, end, count = os.open(a / "log", os.O_WRONLY), time.monotonic() + SECONDS, 0
    while (began := time.monotonic()) < end and not rig.findings:
        count += 1
        try:
            os.setxattr(file, "user.count", b"%d" % count)
        except OSError as error:
            rig.expect(False, f"fsetxattr {count} gave '{error.strerror}' after {time.monotonic() - began:.0f} s")
        changed.set()
    stop.set(), changed.set()
