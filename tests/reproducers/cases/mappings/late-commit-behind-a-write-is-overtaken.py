"""Stores that were written back before a long `write` to their file began are seen by another mount once they are unmapped. The control has no such call."""
import ctypes
import mmap
import os
import threading
import time

from late_mappings import SIZE, first_byte, libc, store

READY, MAP_FIXED = 1 << 20, 0x10


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    unmaps = {}
    for name in "control", "written":
        (a / name).write_bytes(b"o" * SIZE)
        unmaps[name] = store(a / name)
    rig.tarn("create", "s3://b/slow", check=True)
    page = rig.mount("slow", url="s3://b/slow") / "page"
    page.write_bytes(bytes(4096))
    buffer = libc.mmap(None, READY + 4096, mmap.PROT_READ, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    libc.mmap(ctypes.c_void_p(buffer + READY), 4096, mmap.PROT_READ, mmap.MAP_PRIVATE | MAP_FIXED, os.open(page, os.O_RDONLY), 0)
    rig.pause("slow")
    for name, unmap in unmaps.items():
        log = os.open(a / name, os.O_WRONLY | os.O_APPEND)
        if name == "written":
            threading.Thread(target=libc.write, args=[log, ctypes.c_void_p(buffer), READY + 4096], daemon=True).start()
            time.sleep(0.5)
        unmap()
        is_fresh = first_byte(b / name) == b"n"
        assert name != "control" or is_fresh, "the control failed"
        rig.expect(is_fresh, "another mount read the old bytes after the unmapping")
    rig.resume("slow")
