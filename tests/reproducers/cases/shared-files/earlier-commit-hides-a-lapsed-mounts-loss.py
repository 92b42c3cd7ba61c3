"""When two mounts take turns at a file and one lapses with a write unsaved, the other's rename fails."""
import contextlib
import os
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="80")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old")
    first, second = (os.open(mount / "next", os.O_WRONLY | os.O_CREAT) for mount in (a, b))
    os.pwrite(first, b"1", 0)
    os.pwrite(second, b"2", 1)
    if CONTROL:
        time.sleep(2)  # The first turn's commit is stored.
    os.pwrite(first, b"3", 2)
    time.sleep(2)
    rig.pause("a")
    os.pwrite(second, b"4", 3)
    os.close(second)
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    time.sleep(2)
    rig.resume("a")
    with contextlib.suppress(OSError):
        os.close(first)
    found = (b / "file").read_text()
    rig.expect(found in ("old", "1234"), f"the rename replaced a saved file with {found!r}")
