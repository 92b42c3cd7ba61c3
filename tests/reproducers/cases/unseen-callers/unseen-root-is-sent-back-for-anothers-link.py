"""Under a daemon in a container, root can move another user's directory while some program looks at a link that was renamed during another mount's stall.

Such callers cannot be told apart, so any of them may have followed that link. But not by the name that it has lost, and the move's second try must not be sent back for that.
"""
import os
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    _, stalled, a = rig.mount("steward"), rig.mount("stalled"), rig.mount("a", prefix=rig.container())
    (a / "from").mkdir(), (a / "to").mkdir(), (a / "link").symlink_to("anywhere")
    for number in range(300):
        (a / f"from/{number}").mkdir()
        os.chown(a / f"from/{number}", 1000, 1000)
    (stalled / "before").write_text("it is a writer")
    rig.pause("stalled")
    (a / "before").write_text("this waits until that mount is suspended")
    time.sleep(3)
    os.rename(a / "link", a / "renamed")
    rig.resume("stalled")
    (stalled / "after").write_text("it is back")
    (a / "after").read_text()
    # The link must be seen between the two tries of a move, and not before the first.
    looker = subprocess.Popen(["python3", "-c", "import os, sys, time\nprint(flush=True)\nwhile True: os.lstat(sys.argv[1]), time.sleep(.005)", a / "renamed"], stdout=subprocess.PIPE)
    looker.stdout.readline()
    failures = 0
    for number in range(300):
        try:
            os.rename(a / f"from/{number}", a / f"to/{number}")
        except OSError:
            failures += 1
    looker.kill()
    rig.expect(not failures, f"{failures} of root's 300 moves failed")
