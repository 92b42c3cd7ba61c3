"""A program that writes on from the start of a file, or from its own last write, is not refused because another mount has since appended there.

It did not take its offset from a size that those appends were part of. As on a local disk, it replaces them.
Its mount has seen the size with the appends, or has been paused and seen only the size before them.
"""
import itertools
import os


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]
    for start, is_paused in itertools.product((b"", b"start\n"), (False, True)):
        a, b, c = (mount / f"{len(start)}-{is_paused}" for mount in mounts)
        writer = os.open(c, os.O_WRONLY | os.O_CREAT)
        os.write(writer, start), os.fsync(writer), os.fstat(writer)
        job = os.open(a, os.O_WRONLY)
        os.pwrite(job, b"early\n", len(start))
        if is_paused:
            rig.pause("c")
        with open(b, "ab") as log:
            log.write(b"added\n")
        if not is_paused:
            os.fstat(writer)
        os.close(job)
        rig.resume("c")
        assert c.read_bytes() == start + b"early\nadded\n", "the record has not moved"
        try:
            os.write(writer, b"two short\n" if is_paused else b"short\n"), os.write(writer, b"lines\n"), os.close(writer)
        except OSError as error:
            rig.expect(False, f"writing on after {start}, with is_paused={is_paused}, gave {error.strerror}")
