"""Under a daemon in a container, root can move or remove another user's names, below a directory that was renamed during another mount's stall.

Such a call is sent back to the kernel for its path, and also for its permissions. The kernel starts it again only once, so that once must serve both.
"""
import os
import time

CALLS = {
    "move": lambda top: os.rename(top / "sticky/directory", top / "directory"),
    "rename": lambda top: os.rename(top / "sticky/file", top / "sticky/other"),
    "unlink": lambda top: os.unlink(top / "sticky/file"),
    "rmdir": lambda top: os.rmdir(top / "sticky/directory"),
}


def run(rig):
    rig.start(latency="5")
    _, stalled, a = rig.mount("steward"), rig.mount("stalled"), rig.mount("a", prefix=rig.container())
    for name in CALLS:
        (a / name / "sticky/directory").mkdir(parents=True)
        (a / name / "sticky/file").touch()
        for path in "sticky", "sticky/directory", "sticky/file":
            os.chown(a / name / path, 1000, 1000)
        (a / name / "sticky").chmod(0o1777)
    (stalled / "before").write_text("it is a writer")
    rig.pause("stalled")
    (a / "before").write_text("this waits until that mount is suspended")
    time.sleep(3)
    for name in CALLS:
        os.rename(a / name, a / f"{name}.new")
    rig.resume("stalled")
    (stalled / "after").write_text("it is back")
    (a / "after").read_text()
    for name, call in CALLS.items():
        try:
            call(a / f"{name}.new")
        except OSError as error:
            rig.expect(False, f"root's {name} failed: {error.strerror}")
