"""Once a close has been refused and its writes discarded, a mapping on its mount stops showing them, though the file has not changed since it last looked."""
import mmap
import os
import time


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"first".ljust(20_000, b"."))
    view = mmap.mmap(os.open(b / "file", os.O_RDONLY), 9, prot=mmap.PROT_READ)
    # Reading ahead to the end of the file would have the writes committed, and refused, at once.
    view.madvise(mmap.MADV_RANDOM)
    writer = os.open(b / "file", os.O_WRONLY)
    os.write(writer, b"refused")
    os.pwrite(writer, b"over", 20_000)
    # Bytes that another mount has appended, and that have been read, can be neither moved nor overwritten.
    with open(a / "file", "ab") as log:
        log.write(b"more")
    (a / "file").read_bytes()
    assert view[:] == b"refused.."
    try:
        os.close(writer)
    except OSError:
        time.sleep(1)
        rig.expect(view[:] == b"first....", f"the mapping shows {view[:]}")
    else:
        raise AssertionError("the close was not refused")
