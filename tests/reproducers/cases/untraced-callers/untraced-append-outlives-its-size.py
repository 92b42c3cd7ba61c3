"""Under a daemon that may not trace its callers, RWF_APPEND overwrites nothing even if the kernel has learnt a newer size since the call began.

The call takes its offset, and then waits for its buffer, which is on a paused mount. Meanwhile another mount appends, and the kernel is told.
So the call's first piece arrives at an offset that is no longer the kernel's end of the file.
"""
import contextlib
import mmap
import os
import threading

from processes import await_stack


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"ours ours\n")
    buffer = mmap.mmap(os.open(slow / "buffer", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    (a / "log").write_bytes(b"first\n")
    file = os.open(untraced / "log", os.O_RDWR)

    def append():
        with contextlib.suppress(OSError):
            os.pwritev(file, [buffer], 0, os.RWF_APPEND)

    rig.pause("slow")
    writer = threading.Thread(target=append)
    writer.start()
    await_stack(writer.native_id, "filemap_fault")
    with open(a / "log", "ab") as log:
        log.write(b"THEIRS\n")
    rig.resume("slow")
    writer.join()
    with contextlib.suppress(OSError):
        os.close(file)
    rig.expect(b"first\nTHEIRS\n" in (a / "log").read_bytes(), f"the log holds {(a / 'log').read_bytes()}")
