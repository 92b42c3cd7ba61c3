"""On healthy mounts, a deliberate overwrite of an appended record succeeds, in a file where writes and appends have been mixed.

Its offset was once the file's size, and then came (a) a write and an append further on, (b) 15 overwrites, or (c) a truncation. Each control leaves the append out.
"""
import os
import time

RECORD = b"a long record\n"


def append(path):
    with open(path, "ab") as log:
        log.write(RECORD)


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]

    def grow():
        job = os.open(a, os.O_WRONLY)
        os.pwrite(job, b"early\n", os.fstat(job).st_size)
        if moves:
            append(b)
        os.close(job)

    def look():
        size = c.stat().st_size
        # Until the mount is idle, it looks at changes by itself.
        time.sleep(5)
        return size

    def own_commit():
        editor = os.open(c, os.O_WRONLY)
        for _ in range(3):
            append(c)
        grow()
        return editor, 2 * len(RECORD)

    def many_overwrites():
        grow()
        editor = os.open(c, os.O_WRONLY)
        size = look()
        append(b)
        for _ in range(15):
            with open(a, "r+b") as log:
                log.write(b"A")
        return editor, size

    def truncation():
        size = look()
        b.write_bytes(b"")
        append(b), append(b)
        grow()
        return os.open(c, os.O_WRONLY), size

    for scene in own_commit, many_overwrites, truncation:
        for moves in False, True:
            name = scene.__name__ + ("" if moves else "-control")
            a, b, c = (mount / name for mount in mounts)
            append(b)
            editor, offset = scene()
            try:
                os.pwrite(editor, b"A", offset)
            except OSError as error:
                rig.expect(False, f"{name}: the write gave: {error.strerror}")
            os.close(editor)
