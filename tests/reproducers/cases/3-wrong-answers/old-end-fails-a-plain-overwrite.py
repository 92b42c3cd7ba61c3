"""A write at offset 0 gives EIO on a healthy mount, for as long as its descriptor is open, if the file was empty at the `open` and another mount has since moved an append.

The program never asked for a size. It is so even after it has emptied the file itself, and the moved record is long gone.
Cause: the size at the `open` counts as shown, and an old end is forgotten only by a read, which a descriptor with O_WRONLY cannot make (`fs/src/old_ends.rs`).
Possible fix: count only sizes that a program was given, and forget old ends at a truncation.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) for name in "abc")

    def append(name):
        with open(b / name, "ab") as log:
            log.write(b"record\n")

    for name in "unmoved", "moved", "emptied":
        (a / name).touch()
        file, job = os.open(c / name, os.O_WRONLY), os.open(a / name, os.O_WRONLY)
        os.write(job, b"head\n")
        if name == "unmoved":
            os.fsync(job)
        append(name)
        os.close(job)
        if name == "emptied":
            os.ftruncate(file, 0), os.fsync(file)
            append(name)
        try:
            os.write(file, b"a whole new text\n"), os.close(file)
        except OSError as error:
            rig.expect(False, f"{name}: the write gave: {error.strerror}")
