"""A read into a mapping of its own file's old last page is kept, though the program has just written beyond that page.

That goes for io_uring and an untraced caller too, whose buffers the daemon cannot find. So it must not drop a page that the write has not touched.
"""
import ctypes
import mmap
import os


def run(rig):
    rig.start(latency="2")
    uring, pread = rig.uring(), ctypes.CDLL(None).pread
    other = rig.mount("other")
    scenes = {
        "io_uring": (rig.mount("a"), lambda *call: uring(0, *call, 0)),
        "an untraced pread": (rig.mount("untraced", prefix=rig.without_tracing()), pread),
    }
    for name, (mount, read) in scenes.items():
        (mount / name).write_bytes(b"x" * (4096 if os.environ.get("CONTROL") else 100))
        file = os.open(mount / name, os.O_RDWR)
        mapping = mmap.mmap(file, 0)
        assert mapping[:1] == b"x"
        os.pwrite(file, b"hello", 8192)
        assert read(file, (ctypes.c_char * 5).from_buffer(mapping), 5, ctypes.c_long(8192)) == 5
        mapping.flush()
        found = mapping[:5], (other / name).read_bytes()[:5]
        rig.expect(found == (b"hello", b"hello"), f"after {name}, the mapping and the file have {found}")
