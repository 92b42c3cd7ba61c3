"""One call that takes over 5 s, since its source comes slowly from the store, does not fail because another mount writes to its file.

A `copy_file_range` gives way with a short count, however long its source takes. A `writev` from mappings cannot, so the other mount waits while its pieces keep coming.
"""
import random
import threading
import time

from lock_files import start

MIB, PARTS = 1 << 20, 7
COPY = """
import os, sys
target, source = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), os.open(sys.argv[2], os.O_RDONLY)
print(flush=True)
while os.copy_file_range(source, target, 1 << 30):
    pass
os.close(target)
"""
WRITE = f"""
import mmap, os, sys
target = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
parts = [mmap.mmap(os.open(path, os.O_RDONLY), {MIB}, prot=mmap.PROT_READ) for path in sys.argv[2:]]
print(flush=True)
assert os.writev(target, parts) == {PARTS * MIB}
os.close(target)
"""


def run(rig):
    rig.start(latency="5")
    maker, go, data = rig.mount("maker"), threading.Event(), random.randbytes(48 * MIB)
    (maker / "source").write_bytes(data)
    for part in range(PARTS):
        (maker / str(part)).write_bytes(data[part * MIB:][:5 * MIB])
    rig.umount("maker")

    def delay(method, path, headers, forward):
        if method == "GET" and "/pack/" in path:
            go.wait(), time.sleep(seconds)
        return forward()

    def interrupt(name, program, sources, expected):
        (a / name).write_bytes(b"old")
        writer = start(program, a / name, *sources)
        while (a / name).stat().st_size == 0:
            time.sleep(0.05)
        with open(b / name, "r+b", 0) as file:
            file.write(b"X")
        go.set()
        rig.expect(writer.wait() == 0, f"the {name} failed")
        rig.expect((a / name).read_bytes() == b"X" + expected[1:], f"the {name} left the wrong bytes")

    go.set()
    seconds = 1.5
    b, a = (rig.mount(name, env=rig.proxy(delay)) for name in "ba")
    interrupt("write", WRITE, [a / str(part) for part in range(PARTS)], data[:PARTS * MIB])
    seconds = 0
    with open(a / "source", "rb", 0) as source:
        source.read(MIB)
    go.clear()
    interrupt("copy", COPY, [a / "source"], data)
