"""A read into a mapping which no daemon can inspect, and whose pinned pages are dropped before its bytes arrive."""
import contextlib
import mmap
import os
import threading
import time
from pathlib import Path


class Scene:
    def __init__(self, rig, size, *flags, prefix=()):
        rig.start(latency="2")
        rig.tarn("create", "s3://b/other", check=True)
        self.rig, self.b, self.a, self.data = rig, rig.mount("b"), rig.mount("a", *flags, prefix=prefix), os.urandom(size)
        source = rig.mount("other", url="s3://b/other", prefix=rig.without_tracing()) / "source"
        source.write_bytes(self.data)
        self.source = os.open(source, os.O_RDONLY)

    @contextlib.contextmanager
    def target(self, name):
        """A file of dots, and its mapping."""
        (self.a / name).write_bytes(b"." * len(self.data))
        with open(self.a / name, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as pages:
            yield file.fileno(), pages

    def read(self, target, pages, meanwhile=lambda: None):
        """Reads the whole source into `pages`, with a thread for each MiB."""
        def read_part(start):
            with memoryview(pages) as view:
                os.preadv(self.source, [view[start:start + (1 << 20)]], start)

        self.rig.pause("other")
        readers = [threading.Thread(target=read_part, args=(start,)) for start in range(0, len(self.data), 1 << 20)]
        for reader in readers:
            reader.start()
            while not all(step in Path(f"/proc/self/task/{reader.native_id}/stack").read_text() for step in ("fuse_direct_io", "request_wait_answer")):
                time.sleep(0.01)
        time.sleep(0.2)
        mmap.mmap(target, 0).close()
        meanwhile()
        self.rig.resume("other")
        for reader in readers:
            reader.join()

    def expect_saved_or_failed(self, name, target, expected):
        with contextlib.suppress(OSError):
            os.fsync(target)
            self.rig.expect((self.b / name).read_bytes() == expected, f"{name}: fsync succeeded, but the file is not as its program left it")
