"""A rewrite whose last `close` gave EIO stays unsaved, though the store is back a moment later."""
import contextlib
import os
import time

TIMEOUT = 150


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("old")
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    rig.control(down=True)
    os.write(file, os.urandom(6 << 20))
    with contextlib.suppress(OSError):
        os.close(file)
        raise AssertionError("the close did not fail")
    rig.control(down=False)
    time.sleep(10)
    rig.umount("a")
    size = (b / "file").stat().st_size
    rig.expect(size == 3, f"the file has {size} bytes")
