"""If another mount's truncation loses a stalled writer's bytes, that mount's rename of the file fails."""
import contextlib
import os
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old")
    file = os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    os.write(file, b"new")
    time.sleep(1.5)
    if not CONTROL:
        rig.pause("a")
    os.truncate(b / "next", 8)
    rig.resume("a")
    with contextlib.suppress(OSError):
        os.close(file)  # As at an exit, where nobody hears of it.
    time.sleep(1)
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found.startswith(("old", "new")), f"the rename replaced a saved file with {found!r}")
