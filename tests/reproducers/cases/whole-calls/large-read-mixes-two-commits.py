"""One `read`, `readv` or `copy_file_range` shows one commit and returns its full count, however the kernel divides it, while another mount rewrites the file.

A call that starts after a commit shows that commit, even if it begins just where the same thread's last call had failed.
"""
import ctypes
import mmap
import os
import threading
import time

MIB = 1 << 20


def race(rig, there, rewrite, calls):
    """Makes each call, again and again, while `rewrite` fills the file with one letter after another."""
    is_over = threading.Event()

    def rewrite_for_ever():
        for letter in range(1 << 30):
            rewrite(bytes([65 + letter % 26])), os.fsync(there)
            if is_over.is_set():
                return

    rewrite(b"a"), os.fsync(there)
    (writer := threading.Thread(target=rewrite_for_ever)).start()
    for name, (call, size) in calls.items():
        seen, deadline = set(), time.monotonic() + 20
        while len(seen) < 12 and time.monotonic() < deadline:
            found = call()
            seen.add(found[0])
            if not rig.expect(found == found[:1] * size, f"{name} gave {len(found)} bytes of {size}, from {len(set(found))} commits"):
                break
    is_over.set(), writer.join()


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    size = 8 * MIB
    there, here = os.open(b / "f", os.O_WRONLY | os.O_CREAT), os.open(a / "f", os.O_RDONLY)
    target = os.open(a / "copy", os.O_RDWR | os.O_CREAT)

    def scatter():
        buffers = [bytearray(10) for _ in range(1000)]
        count = os.preadv(here, buffers, 0)
        return b"".join(buffers)[:count]

    race(rig, there, lambda letter: os.pwrite(there, letter * size, 0), {
        "read": (lambda: os.read(here, size + 1 + os.lseek(here, 0, os.SEEK_SET)), size),
        "pread": (lambda: os.pread(here, size - 5, 5), size - 5),
        "preadv": (scatter, 10000),
        "copy_file_range": (lambda: os.pread(target, os.copy_file_range(here, target, size, 0, 0), 0).ljust(size, os.pread(target, 1, 0)), size),
    })

    # The call stops at a bad address, with a piece still to come.
    libc, buffer = ctypes.CDLL(None), mmap.mmap(-1, 4 * MIB)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    libc.mprotect(ctypes.c_void_p(address + 2 * MIB), 4096, 0)
    os.lseek(here, 0, os.SEEK_SET)
    assert os.readv(here, [buffer]) == 2 * MIB
    os.pwrite(there, b"!" * size, 0), os.fsync(there)
    rig.expect(os.readv(here, [buffer]) == 2 * MIB and buffer[:2 * MIB] == b"!" * 2 * MIB, "a new call went on with an old commit")

    # A piece with over 4,096 fragments takes several transactions.
    there, here = os.open(b / "g", os.O_WRONLY | os.O_CREAT), os.open(a / "g", os.O_RDONLY)
    for at in range(0, 40000, 2):
        os.pwrite(there, b".", at)
    ends = lambda letter: (os.pwrite(there, letter, 0), os.pwrite(there, letter, 39998))
    race(rig, there, ends, {"a read of many fragments": (lambda: os.pread(here, 39999, 0)[::39998], 2)})
