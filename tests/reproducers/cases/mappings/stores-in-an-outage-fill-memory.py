"""Far more stores than the daemon may keep in memory are unmapped while the store does not answer, and are all saved once it does."""
import ctypes
import os
import subprocess
import time

from late_mappings import libc

SIZE = 512 << 20
TIMEOUT = 300


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b", "--cache-size", "0"), rig.mount("a")
    # It starts first, since a process that closes the file has the kernel write its pages back.
    subprocess.Popen(["sh", "-c", f"sleep 150; kill -CONT {rig.pids['store']}"])
    file, data = os.open(a / "file", os.O_RDWR | os.O_CREAT), os.urandom(SIZE)
    os.ftruncate(file, SIZE)
    os.fsync(file)
    address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(SIZE), 3, 1, file, ctypes.c_long(0)))
    ctypes.memmove(address, data, SIZE)
    before = rig.memory_mb("a")
    rig.pause("store")
    time.sleep(4)
    libc.munmap(address, ctypes.c_size_t(SIZE))
    rig.expect(rig.is_stopped("store"), "munmap waited out the outage")
    grown = rig.memory_mb("a") - before
    rig.expect(grown < 256, f"the daemon grew by {grown:.0f} MB")
    rig.resume("store")
    rig.expect(os.pread(file, 9999, SIZE - (20 << 20)) == data[-20 << 20:][:9999], "stores read wrong before their upload")
    os.close(file)
    rig.expect((b / "file").read_bytes() == data, "some stores are lost")
