"""A `truncate` or a `chown` that has been made succeeds, even if an outage keeps it from telling the other mounts within its deadline."""
import os
from concurrent.futures import ThreadPoolExecutor, wait

TIMEOUT = 150


def run(rig):
    rig.start(latency="0")
    _, b, c = (rig.mount(name) for name in "abc")
    for name in "cut", "given":
        (b / name).write_bytes(bytes(9000))
        os.open(c / name, os.O_RDONLY)
    for name in "cut", "given":
        os.chmod(b / name, 0o600)  # This brings its lease back.
    rig.pause("a"), rig.control(down=True)
    with ThreadPoolExecutor() as pool:
        truncation, chown = pool.submit(os.truncate, b / "cut", 100), pool.submit(os.chown, b / "given", 5, 5)
        wait([truncation, chown], timeout=50)
        rig.control(down=False), rig.resume("a")
    rig.expect(bool(truncation.exception()) == (os.stat(b / "cut").st_size == 9000), f"a truncate that was made gave {truncation.exception()}")
    rig.expect(bool(chown.exception()) == (os.stat(b / "given").st_uid == 0), f"a chown that was made gave {chown.exception()}")
