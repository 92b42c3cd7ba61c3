"""After a rejoin, an old descriptor of a fully synced file can read."""
import os
import time


def run(rig):
    rig.start()
    steward, a = rig.mount("s"), rig.mount("a", "--rejoin")
    file = os.open(a / "f", os.O_RDWR | os.O_CREAT)
    os.write(file, b"hello"), os.fsync(file)
    time.sleep(2)
    rig.pause("a")
    end = time.monotonic() + (5 if os.environ.get("CONTROL") == "1" else 36)
    while time.monotonic() < end:
        (steward / "x").write_text("x"), time.sleep(1)
    rig.resume("a")
    time.sleep(4)
    (a / "new").write_text("the mount writes again")
    for _ in range(3):
        try:
            assert os.pread(file, 5, 0) == b"hello"
        except OSError as error:
            rig.expect(False, f"after the rejoin, a read of a synced file gave: {error.strerror}")
    os.fsync(file)  # This shows that the file has lost nothing.
    assert os.pread(file, 5, 0) == b"hello"
    print("works after an fsync")
