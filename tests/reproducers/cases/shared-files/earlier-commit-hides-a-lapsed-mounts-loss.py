"""Two mounts take turns at writing a file, and one of them lapses with its last write unsaved. The other's rename publishes the file without that write.

Kind: lost-data
Promise: 20, and docs/semantics.md: after a loss, "a `rename`, a `link` and a grant of access to the file give `EIO` on every mount".
Cause: `Registrar::note_published` takes any stored batch of the writer with another version for the commit of its staged writes. That of an
earlier turn has one too, if another mount has committed in between. `strike_off` then names a single version, which the next commit ends.
Possible fix: have the entry name the writer's first batch that could commit it.
"""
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
