"""git's renaming of a lock file never succeeds before it is stored, however long an outage lasts."""
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "main").write_text("old")
    time.sleep(2)
    (a / "main.lock").write_text("new")
    rig.control(down=not os.environ.get("CONTROL"))
    crash = threading.Timer(50, rig.kill, ["a"])
    crash.start()
    try:
        os.rename(a / "main.lock", a / "main")
    except OSError:
        return
    finally:
        crash.join()
    rig.control(down=False)
    b = rig.mount("b")
    found = {path.name: path.read_text() for path in b.iterdir()}
    rig.expect(found == {"main": "new"}, f"the rename of main.lock succeeded, and after a crash the volume has {found}")
