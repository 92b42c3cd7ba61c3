"""Files that are open on a read-only mount count against the quota for as long as they can be read, though another mount has removed them."""
import contextlib
import os
import time

QUOTA, SIZE = 10 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, reader = rig.mount("a"), rig.mount("reader", "--read-only")
    held = []
    for number in range(3):
        with contextlib.suppress(OSError):
            (a / str(number)).write_bytes(bytes(SIZE))
        deadline = time.monotonic() + 20
        while not (reader / str(number)).exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        held.append(os.open(reader / str(number), os.O_RDONLY))
        (a / str(number)).unlink()
        time.sleep(2)
    kept = sum(len(os.pread(descriptor, SIZE, 0)) for descriptor in held)
    rig.expect(kept <= QUOTA, f"{kept} bytes can be read under a quota of {QUOTA}")
