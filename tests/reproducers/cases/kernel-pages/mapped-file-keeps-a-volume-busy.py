"""An idle volume makes a PUT every 0.6 s, and not every six seconds, while a program has a file mapped.

The file's cached pages may last no longer than the read lease, so its mount keeps one, and each renewal swaps the head (journal/bugs/open-file-keeps-a-volume-busy.md).
"""
import mmap
import os
import time

IDLE = 9


def run(rig):
    rig.start(latency="5")
    puts = []

    def count_puts(method, path, headers, forward):
        if method == "PUT":
            puts.append(path)
        return forward()

    a = rig.mount("a", env=rig.proxy(count_puts))
    (a / "file").write_text("text")
    pages = mmap.mmap(os.open(a / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert pages[:] == b"text"
    time.sleep(15)  # The checkpoint of that write is made meanwhile.
    puts.clear()
    time.sleep(IDLE)
    rig.expect(len(puts) <= 2, f"{len(puts)} PUTs in {IDLE} idle seconds")
