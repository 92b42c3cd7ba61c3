"""munmap does not wait out an outage even if its stores, few or many, reach the daemon only after the read lease has ended.

Revoking has most of them written back while there still is one, which the pause prevents.
"""
import ctypes
import os
import subprocess
import time

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
SIZE = 1 << 20


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a = rig.mount("a")
    stores, addresses = {"few": 3, "many": SIZE}, {}
    # It starts first, since a process that closes the file has the kernel write its pages back.
    waker = subprocess.Popen(["sh", "-c", f"read go; sleep 22; kill -CONT {rig.pids['store']}"], stdin=subprocess.PIPE, bufsize=0)
    for name in stores:
        (a / name).write_bytes(b"." * SIZE)
        addresses[name] = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(SIZE), 3, 1, os.open(a / name, os.O_RDWR), ctypes.c_long(0)))
    for name, length in stores.items():
        ctypes.memset(addresses[name], ord("x"), length)
    rig.pause("a")
    rig.pause("store")
    waker.stdin.write(b"\n")
    time.sleep(3)
    rig.resume("a")
    for name, address in addresses.items():
        began = time.monotonic()
        libc.munmap(address, ctypes.c_size_t(SIZE))
        took = time.monotonic() - began
        rig.expect(took < 10, f"munmap of {name} stores took {took:.0f} s")
    rig.resume("store")
    for name, length in stores.items():
        os.fsync(os.open(a / name, os.O_RDWR))
        rig.expect((a / name).read_bytes().count(b"x") == length, f"some of the {name} stores are lost")
