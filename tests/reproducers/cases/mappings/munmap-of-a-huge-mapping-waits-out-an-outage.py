"""While the store does not answer, munmap does not wait for it, though more pages have been stored to than can be uploaded at once."""
import ctypes
import os
import subprocess
import time

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
SIZE = ctypes.c_size_t(96 << 20)


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a = rig.mount("a")
    (a / "file").write_bytes(b"." * SIZE.value)
    # It starts first, since a process that closes the file has the kernel write its pages back.
    waker = subprocess.Popen(["sh", "-c", f"read go; sleep 14; kill -CONT {rig.pids['store']}"], stdin=subprocess.PIPE, bufsize=0)
    address = ctypes.c_void_p(libc.mmap(None, SIZE, 3, 1, os.open(a / "file", os.O_RDWR), ctypes.c_long(0)))
    ctypes.memmove(address, b"m." * (SIZE.value // 2), SIZE.value)
    rig.pause("store")
    waker.stdin.write(b"\n")
    time.sleep(4)
    began = time.monotonic()
    libc.munmap(address, SIZE)
    took = time.monotonic() - began
    rig.expect(took < 5, f"munmap took {took:.0f} s")
