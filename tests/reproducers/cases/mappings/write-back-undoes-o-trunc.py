"""A file that is opened with O_TRUNC is empty afterwards, even if the kernel was writing a mapping's earlier stores back at that moment."""
import ctypes
import mmap
import os
import resource
import time

SIZE, ROUNDS = 1 << 20, 100


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a")
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    sync_file_range, start_writing = ctypes.CDLL(None).sync_file_range, 2
    for round in range(ROUNDS):
        path = a / f"file{round}"
        path.write_bytes(b"." * SIZE)
        ready, tell = os.pipe()
        if (child := os.fork()) == 0:
            file = os.open(path, os.O_RDWR)
            pages = mmap.mmap(file, 0)
            for value in range(1 << 30):
                pages[::mmap.PAGESIZE] = bytes([value % 256]) * (SIZE // mmap.PAGESIZE)
                sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), start_writing)
                value or os.write(tell, b"!")
        os.read(ready, 1), time.sleep(round % 10 / 1000)
        os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
        os.kill(child, 9), os.waitpid(child, 0), os.close(ready), os.close(tell)
        if not rig.expect(path.stat().st_size == 0, "the file has bytes from before its truncation"):
            return
