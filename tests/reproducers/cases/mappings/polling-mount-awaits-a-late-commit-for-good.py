"""A mount with read-only keys can `stat` a file that was stored to after its close, though the steward has gone since.

The control's stores are committed first.
"""
import os
import time

from late_mappings import SIZE, store


def run(rig):
    rig.start("--read-only-keys")
    a, reader = rig.mount("a"), rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    for name in "control", "mapped":
        (a / name).write_bytes(b"o" * SIZE)
    store(a / "control")()
    (a / "stamp").write_text("done")
    store(a / "mapped")
    os.stat(reader / "mapped")
    rig.kill("a")
    time.sleep(3)
    os.stat(reader / "control")
    try:
        os.stat(reader / "mapped")
    except OSError as error:
        rig.expect(False, f"the file cannot be used: {error.strerror}")
