"""`munmap` returns, though a `write` that is half-way through has gone over more of that file's unsaved bytes than the lanes have room for.

A program writes some MiB, and then writes over them with one call, whose buffer is slow to fault in. Another program unmaps the file meanwhile.
"""
import os
import subprocess
import sys
import threading
import time

from backlogs import MIB, holding_repacks
from late_mappings import MAP_FIXED, SIZE, store

TIMEOUT = 120
WRITER = f"""
import ctypes, mmap, os, sys
libc, length = ctypes.CDLL(None), int(sys.argv[3])
libc.mmap.restype = ctypes.c_void_p
buffer = libc.mmap(None, length + 4096, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
libc.mmap(ctypes.c_void_p(buffer + length), 4096, 1, mmap.MAP_PRIVATE | {MAP_FIXED}, os.open(sys.argv[2], os.O_RDONLY), 0)
fd = os.open(sys.argv[1], os.O_WRONLY)
os.pwrite(fd, b"e" * length, {SIZE})
os.lseek(fd, {SIZE} + length * ("CONTROL" in os.environ), os.SEEK_SET)
print(flush=True), input()
libc.write(fd, ctypes.c_void_p(buffer), length + 4096)
os.close(fd)
"""


def unmap_amid_an_overwrite(rig, name, length, backlog_files):
    url, env = f"s3://b/{name}", holding_repacks(rig)[0]
    rig.tarn("create", url, check=True)
    mount, page = rig.mount(name, url=url, env=env), rig.home / "slow" / f"{name}-page"
    page.write_bytes(b"p" * 4096)
    (mount / "file").write_bytes(b"o" * SIZE)
    for number in range(backlog_files):
        (mount / str(number)).write_bytes(os.urandom(3 * MIB // 4))
    writer = subprocess.Popen([sys.executable, "-c", WRITER, mount / "file", page, str(length)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    writer.stdout.readline()
    unmapping = threading.Thread(target=store(mount / "file", is_written_back=False), daemon=True)
    rig.pause("slow")
    writer.stdin.write(b"\n")
    time.sleep(1)
    unmapping.start()
    time.sleep(1)
    rig.resume("slow")
    unmapping.join(20)
    rig.expect(not unmapping.is_alive(), f"{name}: munmap still waits 20 s after the write's buffer has come")
    rig.pause(name)


def run(rig):
    rig.start(latency="5")
    rig.mount("slow")
    unmap_amid_an_overwrite(rig, "with-no-backlog", 6 * MIB, 0)
    unmap_amid_an_overwrite(rig, "with-a-backlog", 2 * MIB, 28)
