"""A removal, a rename, a truncation or a change of attributes that an outage catches has done nothing if it fails. One that waits instead can be killed."""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

CALLS = {
    "unlink": lambda place: (place / "file").unlink(),
    "rmdir": lambda place: (place / "empty").rmdir(),
    "rename": lambda place: (place / "file").rename(place / "new"),
    "replace": lambda place: (place / "file").rename(place / "other"),
    "move": lambda place: (place / "empty").rename(place / "new"),
    "truncate": lambda place: os.truncate(place / "file", 1),
    "chmod": lambda place: (place / "file").chmod(0o600),
    "chown": lambda place: os.chown(place / "file", 5, 5),
    "utime": lambda place: os.utime(place / "file", (1, 1)),
    "setxattr": lambda place: os.setxattr(place / "file", "user.name", b"value"),
}


def look(place):
    return {path.name: (*path.stat()[:2], *path.stat()[3:7], path.stat().st_mtime, os.listxattr(path)) for path in place.iterdir()}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name in *CALLS, "killed":
        (b / name / "empty").mkdir(parents=True)
        (b / name / "file").write_text("text"), (b / name / "other").write_text("other")
    time.sleep(2)
    before = {name: look(b / name) for name in CALLS}
    rig.pause("a"), rig.control(down=True)
    with ThreadPoolExecutor(len(CALLS)) as pool:
        calls = {name: pool.submit(call, b / name) for name, call in CALLS.items()}
        remover = subprocess.Popen(["unlink", b / "killed/file"])
        time.sleep(45)
        remover.kill()
        try:
            remover.wait(timeout=20)
        finally:
            rig.control(down=False), rig.resume("a")
    for name, call in calls.items():
        error = call.exception()
        print(name, error)
        for mount in a, b:
            found = look(mount / name)
            rig.expect((found == before[name]) == bool(error), f"{name} gave {error}, and {mount.name} finds {found}")
