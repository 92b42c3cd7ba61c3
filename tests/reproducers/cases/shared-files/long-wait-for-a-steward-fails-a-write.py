"""Two mounts that write the same bytes both succeed, though the steward has died in an outage and is not replaced for 12 s."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    steward, *writers = (rig.mount(name) for name in ("steward", "one", "two"))
    (steward / "file").write_text("old")
    files = [os.open(mount / "file", os.O_WRONLY) for mount in writers]
    rig.control(down=True)
    os.kill(rig.pids["steward"], signal.SIGKILL)  # To start a program would close its copies of those files.

    def write(file, text):
        try:
            os.pwrite(file, text, 0)
            os.close(file)
        except OSError as error:
            rig.expect(False, f"the write of {text} failed: {error.strerror}")

    with ThreadPoolExecutor() as pool:
        pool.map(write, files, (b"one", b"two"))
        time.sleep(12)
        rig.control(down=False)
    found = {(mount / "file").read_text() for mount in writers}
    rig.expect(found in ({"one"}, {"two"}), f"the mounts read {found}")
