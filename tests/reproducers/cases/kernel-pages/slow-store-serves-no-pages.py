"""On a store that takes 1.7 s over every request, `sendfile` works, as `read` and `write` do.
"""
import os
import time

TIMEOUT = 200


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "f").write_text("saved")
    rig.control(latency_ms="1700")
    time.sleep(5)
    source = os.open(a / "f", os.O_RDWR)
    assert os.pwrite(source, b"S", 0) and os.pread(source, 5, 0) == b"Saved"
    os.fsync(source)
    try:
        os.sendfile(os.pipe()[1], source, 0, 5)
    except OSError as error:
        rig.expect(False, f"sendfile failed: {error.strerror}")
