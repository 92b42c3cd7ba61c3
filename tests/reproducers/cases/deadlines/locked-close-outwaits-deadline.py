"""While the store is down, the close of a locked file fails in the end, as that of a file with no lock does.
"""
import contextlib
import fcntl
import os
import threading
import time


def run(rig):
    def write_and_close(name, size):
        with contextlib.suppress(OSError), open(a / name, "wb", buffering=0) as file:
            if name == "locked":
                fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(os.urandom(size))
            time.sleep(6)

    rig.start(latency="5")
    a = rig.mount("a")
    sizes = {"small": 10, "locked": 0}
    threads = {name: threading.Thread(target=write_and_close, args=[name, size], daemon=True) for name, size in sizes.items()}
    for thread in threads.values():
        thread.start()
    time.sleep(3)
    rig.control(down=True)
    time.sleep(3 + 100)
    for name, thread in threads.items():
        rig.expect(not thread.is_alive(), f"the close of the {name} file is still waiting after 100 s")
    rig.control(down=False)
