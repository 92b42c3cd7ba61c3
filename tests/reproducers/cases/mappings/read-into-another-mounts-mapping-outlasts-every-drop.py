"""A read() from one volume reaches a mapped file on another, whatever drops its pinned pages, and even in a child that has inherited those."""
import itertools
import mmap
import os
import time

from processes import await_stack

SIZE = 3 << 20


def run(rig):
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    b, a, other, data = rig.mount("b"), rig.mount("a"), rig.mount("other", url="s3://b/other"), os.urandom(SIZE)
    (other / "source").write_bytes(data)
    source = os.open(other / "source", os.O_RDONLY)
    for drop, is_touched in itertools.product(("mmap", "commit", "pause"), (False, True)):
        name = f"{drop}-{is_touched}"
        (a / name).write_bytes(bytes(SIZE))
        with open(a / name, "r+b") as target, mmap.mmap(target.fileno(), 0) as pages:
            if is_touched:
                pages[:] = bytes(SIZE)
            rig.pause("other")
            if (child := os.fork()) == 0:
                view = memoryview(pages)
                os._exit(os.preadv(source, [view[10:5000], bytearray(1000), view[6000:]], 10) != SIZE - 10)
            await_stack(child, "fuse_direct_io")
            time.sleep(0.2)
            if drop == "mmap":
                mmap.mmap(target.fileno(), 0).close()
            elif drop == "commit":
                with open(b / name, "r+b") as there:
                    there.write(bytes(1))
            else:
                rig.pause("a")
                time.sleep(3)
                rig.resume("a")
            rig.resume("other")
            assert os.waitpid(child, 0)[1] == 0
            os.fsync(target)
            rig.expect((b / name).read_bytes() == bytes(10) + data[10:5000] + bytes(1000) + data[6000:], f"{name} lacks bytes that were read into it")
