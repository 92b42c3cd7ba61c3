"""A program that the daemon cannot inspect meets no error at a size that its file once had, if its kernel knows the present one.

That holds for a file that it has just made and resizes by itself, and for one that it has seen another mount lengthen. The daemon is
root without the right to trace, as in a container that was given only what it needs to mount.
"""
import ctypes
import os
import time

# Python would repeat a call that fails with EINTR.
libc, long = ctypes.CDLL(None, use_errno=True), ctypes.c_long


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    mount = rig.mount("untraced", prefix=rig.without_tracing())

    def expect(result, call):
        rig.expect(result >= 0, f"on the {mount.name} mount, {call} failed: {os.strerror(ctypes.get_errno())}")

    file = os.open(mount / f"{mount.name}-resized", os.O_RDWR | os.O_CREAT)
    for size in 4096, 0, 10, 4096, 0:
        expect(libc.ftruncate(file, long(size)), f"a truncation to {size}")

    for flags in os.O_RDWR, os.O_RDWR | os.O_DSYNC:
        name = f"{mount.name}-{flags}"
        (a / name).write_bytes(b"first\n")
        file = os.open(mount / name, flags)
        with open(a / name, "ab") as other:
            other.write(b"second\n")
        os.fstat(file)
        time.sleep(1)
        expect(libc.pwrite(file, b"SECOND", long(6), long(6)), "a write at the old end")
        os.close(file)
