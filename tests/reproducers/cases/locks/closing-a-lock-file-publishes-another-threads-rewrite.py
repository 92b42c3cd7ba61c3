"""A close of a lock file shows no other mount the half that another thread has written of a file, old or new. An exit hands that over."""
import fcntl
import os
from concurrent.futures import ThreadPoolExecutor

import lock_files


def run(rig):
    rig.start(latency="100")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old").write_text("old")
    for name, before in ("old", "old"), ("new", ""):
        lock = os.open(a / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        with open(a / name, "wb", buffering=0) as file, ThreadPoolExecutor() as pool:
            pool.submit(file.write, b"half").result()
            os.close(lock)
            found = (b / name).read_text()
        rig.expect(found == before, f"the other mount read {found!r} from the {name} file")
    lock_files.HOLDER = lock_files.HOLDER.replace('data", os.O_RDWR', 'data", os.O_RDWR | os.O_TRUNC')
    assert "O_TRUNC" in lock_files.HOLDER
    rig.expect(lock_files.is_handed_over(a, b, "write"), "an exit did not hand another thread's rewrite over")
