"""If an outage fails a rewrite's `write` and then its `close`, the saved file stays, even if the program had locked it."""
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 240
OLD = b"the saved text"


def fails(call, *args):
    try:
        call(*args)
    except OSError:
        return True
    return False


def break_off(file):
    block = os.urandom(512 << 10)
    assert any(fails(os.write, file, block) for _ in range(600)), "no write failed"
    assert fails(os.close, file), "the close did not fail"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    files = {}
    for lock in fcntl.flock, fcntl.lockf:
        (b / lock.__name__).write_bytes(OLD)
        files[lock.__name__] = file = os.open(a / lock.__name__, os.O_WRONLY)
        if not os.environ.get("CONTROL"):
            lock(file, fcntl.LOCK_EX)
        os.ftruncate(file, 0)
    rig.control(down=True)
    with ThreadPoolExecutor() as pool:
        list(pool.map(break_off, files.values()))
    time.sleep(2)
    rig.control(down=False)
    time.sleep(12)
    for name in files:
        found = (b / name).read_bytes()
        rig.expect(found == OLD, f"{name}: write and close both gave EIO, and {len(found)} bytes of the unfinished rewrite then replaced the file")
