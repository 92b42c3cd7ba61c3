"""Under a daemon that may not trace its callers, root can move other users' directories, and remove their files from a sticky directory, while both mounts use them."""
import contextlib
import itertools
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    for name in "left", "right", "left/moved", "sticky":
        (a / name).mkdir(), os.chown(a / name, 1000, 1000)
    (a / "sticky").chmod(0o1777)
    end, held = time.monotonic() + 5, os.open(a / "left/moved", os.O_RDONLY)

    def bustle(work):
        while time.monotonic() < end:
            with contextlib.suppress(FileNotFoundError):
                work()
            time.sleep(0.002)

    works = [lambda: os.stat(b / "left/moved/inner"), lambda: os.stat(b / "right/moved/inner"), lambda: os.stat(b / "sticky/file"),
             lambda: (os.mkdir("inner", dir_fd=held), os.rmdir("inner", dir_fd=held))]
    for work in works:
        threading.Thread(target=bustle, args=[work], daemon=True).start()
    for source, target in itertools.cycle([("left", "right"), ("right", "left")]):
        (a / "sticky/file").touch(), os.chown(a / "sticky/file", 1001, 1001)
        try:
            os.rename(b / source / "moved", b / target / "moved")
            os.unlink(b / "sticky/file")
        except OSError as error:
            return rig.expect(False, f"root was refused: {error}")
        if time.monotonic() > end:
            return
