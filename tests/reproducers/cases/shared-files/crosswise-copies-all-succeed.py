"""Mounts that each copy between two files, in opposite directions and from mappings, so that each needs the other's token, get no error and tear no write."""
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

from histories import in_own_process, libc

SIZE = (2 << 20) + 5000


def copy(source, target, way):
    reading, writing = os.open(source, os.O_RDWR), os.open(target, os.O_RDWR)
    pages = (ctypes.c_char * SIZE).from_address(libc.mmap(None, SIZE, 3, 1, reading, 0))
    end, count = time.monotonic() + 8, 0
    while time.monotonic() < end:
        count += 1
        # These stores and this write make it the holder of its source's token.
        pages[count % 100] = bytes([count % 256])
        os.pwrite(reading, b"x", 200)
        match way:
            case "mapping":
                copied = os.pwrite(writing, pages, SIZE)
            case "sendfile":
                os.lseek(writing, SIZE, os.SEEK_SET)
                copied = os.sendfile(writing, reading, 0, SIZE)
            case _:
                copied = os.copy_file_range(reading, writing, SIZE, 0, SIZE)
        if not copied or (way == "mapping" and copied != SIZE):
            return f"{way} copied {copied} bytes"
        os.pwrite(writing, bytes([count % 256]) * SIZE, 2 * SIZE)
    os.close(reading), os.close(writing)
    return None


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) for name in "abc")
    ways, jobs = ["mapping", "sendfile", "copy_file_range"], []
    for name in (f"{way}-{side}" for way in ways for side in "xy"):
        (a / name).write_bytes(bytes(3 * SIZE))
    with ThreadPoolExecutor(6) as pool:
        for way in ways:
            jobs += [pool.submit(in_own_process, copy, mount / f"{way}-{one}", mount / f"{way}-{other}", way) for mount, (one, other) in ((a, "xy"), (b, "yx"))]
    for job in jobs:
        rig.expect(not job.result(), job.result())
    for path in c.iterdir():
        rig.expect(len(set(path.read_bytes()[2 * SIZE:])) == 1, f"a write to {path.name} is torn")
    rig.expect(all("lost its token" not in rig.log(name) for name in "ab"), "only the deadline ended a wait for a token")
