"""During a writer's stall of 3 s, another mount extends its file, and so its writes are lost. That mount's rename replaces a saved file with zeros.

Kind: lost-data
Promise: 20, and docs/semantics.md: after a loss, "a `rename`, a `link` and a grant of access to the file give `EIO` on every mount".
Cause: a loss is of the versions `until_truncated`, and any `truncate` ends those, whatever its size. But a truncation is just what makes
`settle_conflict` lose the writes, so the loss is out of date when it is announced. The writer's own mount refuses the rename. A lapse does the same.
Possible fix: let only a truncation to nothing end a loss, or have `settle_conflict` name the version that did not fit.
"""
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
