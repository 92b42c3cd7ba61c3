"""A thread keeps reading while another stores to a mapping, has its pages dropped and syncs it. No sync fails, since no read pins those pages."""
import ctypes
import mmap
import os
import threading

PART, ROUNDS = 1 << 20, 100


def run(rig):
    rig.start(latency="0")
    a, uring, libc = rig.mount("a"), rig.uring(), ctypes.CDLL(None)
    (rig.home / "source").write_bytes(os.urandom(PART))

    def scene(name, flags, read, is_into_mapping=False, rounds=ROUNDS):
        source, target = os.open(rig.home / "source", flags), os.open(a / name, os.O_RDWR | os.O_CREAT)
        os.fsync(source), os.ftruncate(target, PART)
        pages, done, failures = mmap.mmap(target, 0), threading.Event(), 0
        buffer = (ctypes.c_char * (4096 if is_into_mapping else PART)).from_buffer(pages if is_into_mapping else mmap.mmap(-1, PART))

        def keep_reading():
            while not done.is_set():
                read(source, buffer)

        read(source, buffer)
        reader = threading.Thread(target=keep_reading)
        reader.start()
        for number in range(rounds):
            pages[-1] = number
            try:
                mmap.mmap(target, 0).close(), os.fsync(target)
            except OSError:
                failures += 1
        done.set(), reader.join(), os.close(source)
        rig.expect(not failures, f"{name}: {failures} of {rounds} syncs failed")

    scene("direct", os.O_DIRECT, lambda source, buffer: libc.pread(source, buffer, len(buffer), ctypes.c_long(0)))
    scene("direct, by a vector", os.O_DIRECT, lambda source, buffer: os.preadv(source, [buffer], 0))
    scene("buffered, by a ring", 0, lambda source, buffer: uring(0, source, buffer, len(buffer), ctypes.c_long(0), 0), is_into_mapping=True)
