"""While a call inside a directory has the daemon follow another mount's move of it, `getcwd` there shows no name that never was."""
import contextlib
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "left/work").mkdir(parents=True)
    (a / "right").mkdir()
    os.chdir(a / "left/work")

    def move():
        for old, new in [("left", "right"), ("right", "left")] * 25:
            (b / old / "work").rename(b / new / "work")
            os.stat(".")

    mover, names = threading.Thread(target=move), set()
    mover.start()
    while mover.is_alive():
        with contextlib.suppress(FileNotFoundError):
            names.add(os.path.basename(os.getcwd()))
        time.sleep(0.0002)
    rig.expect(names <= {"work"}, f"getcwd showed {len(names - {'work'})} other names")
