"""What the daemon of a mapped file could do for a direct read into it (journal/bugs/direct-read-into-mapping-lost.md).

Give its path to `run`. It reports what it saw as a bug.
"""
import ctypes
import mmap
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b, data, libc = rig.mount("a"), rig.mount("b"), os.urandom(4096), ctypes.CDLL(None)
    (b / "source").write_bytes(data)
    source = os.open(b / "source", os.O_RDONLY)
    for state in "dirty", "clean":
        target, (kept, keep) = os.open(a / state, os.O_RDWR | os.O_CREAT), os.pipe()
        os.ftruncate(target, 4096)
        os.fsync(target)
        page = mmap.mmap(target, 4096)
        rig.pause("b")
        reader = threading.Thread(target=os.preadv, args=(source, [page], 0))
        reader.start()
        time.sleep(0.2)
        os.splice(target, keep, 4096, offset_src=0)
        if state == "clean":
            libc.sync_file_range(target, 0, 0, 7)  # As the kernel's flusher would.
        rig.pause("a")
        mapper = threading.Thread(target=libc.mmap, args=(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, target, 0))
        mapper.start()
        mapper.join(0.2)
        waited = mapper.is_alive()
        rig.resume("a")
        mapper.join()
        rig.resume("b")
        reader.join()
        os.fsync(target)
        in_file, in_pipe = os.pread(target, 4096, 0) == data, os.read(kept, 4096) == data
        rig.expect(False, f"{state}: {waited=} {in_file=} {in_pipe=}")
