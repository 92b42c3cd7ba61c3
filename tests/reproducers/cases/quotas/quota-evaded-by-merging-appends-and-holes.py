"""However two mounts put a file's bytes in two places at once, each close succeeds, and the doubling ends once the volume holds twice its limit."""
import contextlib
import ctypes
import os
import time

QUOTA, SIZE, PUNCH_HOLE = 4 << 20, 3 << 20, 3
libc = ctypes.CDLL(None)


def punch(descriptor, size):
    assert libc.fallocate(descriptor, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(size)) == 0


def overwrite_beside_an_append(a, b, size, used):
    held = [os.open(b, os.O_WRONLY | os.O_APPEND), os.open(a, os.O_WRONLY)]
    with contextlib.suppress(OSError):
        os.write(held[1], bytes(used))
        punch(held[0], size)
        os.fsync(held[0])
        os.write(held[0], bytes(used))
    return held


def move_to_two_places(a, b, size, used):
    held = [os.open(path, os.O_WRONLY) for path in (a, b)]
    for place, descriptor in enumerate(held, 1):
        punch(descriptor, size)
        with contextlib.suppress(OSError):
            os.pwrite(descriptor, bytes(used), place * size)
    return held


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    mounts = rig.mount("a"), rig.mount("b")
    for double in overwrite_beside_an_append, move_to_two_places:
        a, b = (mount / double.__name__ for mount in mounts)
        a.write_bytes(bytes(SIZE))
        for _ in range(6):
            status = a.stat()
            for descriptor in double(a, b, status.st_size, status.st_blocks * 512) if status.st_blocks else []:
                try:
                    os.close(descriptor)
                except OSError as error:
                    rig.expect(False, f"{double.__name__}: a close gave: {error.strerror}")
            used = b.stat().st_blocks * 512
            # The last doubling begins at no more than twice the limit.
            if not rig.expect(used <= 4 * QUOTA, f"{double.__name__}: {used} bytes are stored under a quota of {QUOTA}"):
                break
        a.unlink()
        time.sleep(2)
