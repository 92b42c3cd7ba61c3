"""`fsetxattr` succeeds after another mount's change, while the thread that last set the file's mode here is in a deep sleep."""
import ctypes
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b, page = rig.mount("a"), rig.mount("b"), rig.stalled_page()
    file, locked = (os.open(a / name, os.O_WRONLY | os.O_CREAT) for name in ("file", "locked"))
    threading.Thread(target=ctypes.CDLL(None).write, args=[locked, page, 1], daemon=True).start()
    time.sleep(0.5)
    threading.Thread(target=lambda: (os.fchmod(file, 0o640), os.write(locked, b"x")), daemon=True).start()
    time.sleep(0.5)
    os.chmod(b / "file", 0o600)
    try:
        os.setxattr(file, "user.name", b"value")
    except OSError as error:
        rig.expect(False, f"fsetxattr failed: {error.strerror}")
    rig.kill("stalled")
