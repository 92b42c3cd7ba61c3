"""Writes that follow one another through a closed file's mapped pages all succeed, though each has a page written back and the daemon cannot see it end."""
import ctypes
import os

from late_mappings import libc

PAGE, PAGES = 4096, 100


def run(rig):
    rig.start(latency="5")
    path = rig.mount("a", prefix=rig.without_tracing()) / "file"
    path.write_bytes(bytes(2 * PAGE * PAGES))
    file = os.open(path, os.O_RDWR)
    pages = libc.mmap(None, PAGE * PAGES, 3, 1, file, 0)
    os.close(file)
    file, failures = os.open(path, os.O_WRONLY), 0
    for start in range(0, PAGE * PAGES, PAGE):
        ctypes.memset(pages + start + PAGE - 1, 1, 1)
        failures += libc.pwrite(file, b"w" * PAGE, PAGE, ctypes.c_long(start)) != PAGE
    os.close(file)
    rig.expect(not failures, f"{failures} of {PAGES} writes failed")
    rig.expect(path.read_bytes().startswith(b"w" * PAGE * PAGES), "the file has the wrong bytes")
