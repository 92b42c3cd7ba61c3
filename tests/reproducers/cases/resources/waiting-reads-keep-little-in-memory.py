"""Hundreds of reads that each have one of their two chunks, and wait for the other, do not all keep it in the daemon's memory."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

COUNT, CHUNK = 700, 1 << 20


def run(rig):
    def write(mount, first, content):
        file = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
        for number in range(COUNT):
            os.pwrite(file, content, first + 2 * CHUNK * number)
        os.close(file)
        assert rig.umount(mount.name).returncode == 0

    def hold_forks_objects(method, path, headers, forward):
        if method == "GET" and "/fork/" in path and "pack/" in path:
            released.wait()
        return forward()

    def read(number):
        return os.pread(os.open(reader / "file", os.O_RDONLY), CHUNK - 8191, 2 * CHUNK * number + 8192)[-2:]

    rig.start(latency="2")
    write(rig.mount("a"), 0, b"x" * CHUNK)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    write(rig.mount("b", url="s3://b/fork"), CHUNK, b"y")
    released = threading.Event()
    reader = rig.mount("c", url="s3://b/fork", env=rig.proxy(hold_forks_objects))
    with ThreadPoolExecutor(COUNT) as pool:
        reads = pool.map(read, range(COUNT))
        time.sleep(4)
        memory = rig.memory_mb("c")
        released.set()
        assert set(reads) == {b"xy"}
    print(memory)
    rig.expect(memory < 400, f"the daemon reached {memory:.0f} MiB")
