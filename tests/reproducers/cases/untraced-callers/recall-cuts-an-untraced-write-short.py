"""A large write is whole when another mount wants the file, even if its daemon cannot inspect it and so does not know where the call ends."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

SIZE = 3 << 20


def write(path, flags, byte):
    """Returns the lengths of its calls."""
    file, data, lengths, end = os.open(path, flags), bytes([byte]) * SIZE, set(), time.monotonic() + 4
    while time.monotonic() < end:
        lengths.add(os.write(file, data) if flags & os.O_APPEND else os.pwrite(file, data, 0))
        time.sleep(0.03)
    os.close(file)
    return lengths


def empty(path):
    end = time.monotonic() + 4
    while time.monotonic() < end:
        os.truncate(path, 100)


def run(rig):
    rig.start(latency="5")
    a, b = (rig.mount(name, prefix=rig.without_tracing()) for name in "ab")
    for name, flags in ("O_WRONLY", os.O_WRONLY), ("O_RDWR", os.O_RDWR), ("O_APPEND", os.O_WRONLY | os.O_APPEND):
        (a / name).write_bytes(b"old")
        with ThreadPoolExecutor() as pool:
            writing, emptying = pool.submit(write, a / name, flags, 1), pool.submit(empty, b / name)
        emptying.result()
        rig.expect(writing.result() == {SIZE}, f"with {name}, writes of {SIZE} bytes gave {sorted(writing.result())}")
