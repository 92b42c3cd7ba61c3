"""A read into a mapping is kept, though its file is appended to just before or meanwhile, pages away from the buffer. That goes for io_uring and untraced callers too."""
import ctypes
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor


def outgrown(path):
    path.write_bytes(b"x" * (4096 if os.environ.get("CONTROL") else 100))
    file, appender = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    mapping = mmap.mmap(file, 0)
    assert mapping[:1] == b"x"
    os.pwrite(file, b"hello", 8192)
    return file, appender, mapping, (ctypes.c_char * 5).from_buffer(mapping)


def run(rig):
    rig.start(latency="20")
    uring, pread, other, mount = rig.uring(), ctypes.CDLL(None).pread, rig.mount("other"), rig.mount("a")

    def check(name, mapping):
        mapping.flush()
        found = mapping[:5], (other / name).read_bytes()[:5]
        rig.expect(found == (b"hello", b"hello"), f"after {name}, the mapping and the file have {found}")

    scenes = {
        "io_uring": (mount, lambda *call: uring(0, *call, 0)),
        "an untraced pread": (rig.mount("untraced", prefix=rig.without_tracing()), pread),
    }
    for name, (here, read) in scenes.items():
        file, appender, mapping, buffer = outgrown(here / name)
        os.write(appender, b"record")
        assert read(file, buffer, 5, ctypes.c_long(8192)) == 5
        check(name, mapping)

    (other / "source").write_bytes(b"hello")
    source = os.open(other / "source", os.O_RDONLY)
    assert uring(0, source, ctypes.create_string_buffer(5), 5, ctypes.c_long(0), 0) == 5  # The first would wait before it has pinned its buffer.
    file, appender, mapping, buffer = outgrown(mount / "a slow read")
    rig.pause("other")
    count = ThreadPoolExecutor().submit(uring, 0, source, buffer, 5, ctypes.c_long(0), 0)
    time.sleep(0.1)
    os.write(appender, b"record")
    rig.resume("other")
    assert count.result() == 5
    check("a slow read", mapping)
