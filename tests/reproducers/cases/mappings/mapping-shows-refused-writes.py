"""Once a close has been refused and its writes discarded, a mapping on its mount stops showing them, though the file has not changed since it last looked."""
import mmap
import os
import time

from lost_tokens import stalled


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"first".ljust(20_000, b"."))
    view = mmap.mmap(os.open(b / "file", os.O_RDONLY), 9, prot=mmap.PROT_READ)
    # Reading ahead could have the writes refused at once.
    view.madvise(mmap.MADV_RANDOM)
    writer = os.open(b / "file", os.O_WRONLY)
    os.write(writer, b"refused")
    os.pwrite(writer, b"over", 20_000)
    assert view[:] == b"refused.."
    other = os.open(a / "file", os.O_WRONLY)
    # This write takes the token, and conflicts once it is committed. The stall takes the page away, so it is filled again before that.
    with stalled(rig, "b"):
        os.pwrite(other, b"a", 20_000)
    assert view[:] == b"refused.."
    try:
        os.close(writer)
    except OSError:
        time.sleep(1)
        rig.expect(view[:] == b"first....", f"the mapping shows {view[:]}")
    else:
        raise AssertionError("the close was not refused")
