"""Under a daemon that may not trace its callers, `fstat` of a directory succeeds though another mount moves it while a rename is under way there.

The daemon has to turn the rename back, and the kernel never starts an `fstat` again.
"""
import contextlib
import os
import threading
import time


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    (a / "0/work/inner").mkdir(parents=True)
    os.chdir(a / "0/work")
    open("file", "w").close()
    here, is_over = os.open(".", os.O_RDONLY), threading.Event()

    def keep_renaming():
        while not is_over.is_set():
            for old, new in ("file", "inner/file"), ("inner/file", "file"):
                with contextlib.suppress(OSError):
                    os.rename(old, new)

    def keep_looking():
        try:
            while not is_over.wait(0.001):
                os.fstat(here)
        except OSError as error:
            rig.expect(False, f"an fstat failed: {error.strerror}")

    threads = [threading.Thread(target=work) for work in (keep_renaming, keep_looking)]
    for thread in threads:
        thread.start()
    for number in range(30):
        time.sleep(0.3)
        if rig.findings:
            break
        (b / f"{number + 1}").mkdir()
        (b / f"{number}/work").rename(b / f"{number + 1}/work")
    is_over.set()
    for thread in threads:
        thread.join()
