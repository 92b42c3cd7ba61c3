"""`..` is the new parent as soon as another mount's move has returned, and no call fails, while other threads keep both parents locked."""
import os
import threading
import time


def race(rig, here, there):
    for parent in "left", "right":
        (here / parent).mkdir(parents=True)
        (here / parent / "name").write_text(parent)
    (here / "left/work").mkdir()
    inside, end, failures = os.open(here / "left/work", os.O_RDONLY), time.monotonic() + 8, []

    def repeat(call):
        try:
            while time.monotonic() < end:
                call()
        except OSError as error:
            failures.append(error)

    def churn():
        (here / "left/other").mkdir()
        (here / "left/other").rename(here / "right/other")
        (here / "right/other").rmdir()

    def work():
        os.mkdir("made", dir_fd=inside)
        os.rmdir("made", dir_fd=inside)

    def look():
        return [(here / parent / "work").exists() for parent in ("left", "right")]

    threads = [threading.Thread(target=repeat, args=[call]) for call in (churn, work, look)]
    for thread in threads:
        thread.start()
    old, new, moves, wrong = "left", "right", 0, 0
    while time.monotonic() < end:
        (there / old / "work").rename(there / new / "work")
        name = os.open("../name", os.O_RDONLY, dir_fd=inside)
        wrong += os.read(name, 9).decode() != new
        os.close(name)
        old, new, moves = new, old, moves + 1
    for thread in threads:
        thread.join()
    print(here.name, moves, "moves")
    rig.expect(not wrong, f"{here.name}: ../name was the old parent's file after {wrong} of {moves} moves")
    rig.expect(not failures, f"{here.name}: {failures}")


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    race(rig, a / "seen", b / "seen")
    race(rig, rig.mount("untraced", prefix=rig.without_tracing()) / "untraced", b / "untraced")
