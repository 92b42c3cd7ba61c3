"""A synchronous write of several MiB, or of many buffers, returns its full count. Another mount sees all of it or none, and it survives a crash once it has returned.

One that meets a bad address has saved just the bytes that it counts.
"""
import ctypes
import mmap
import os
import threading

MIB = 1 << 20


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    large, small, wanted = os.urandom(5 * MIB + 7), [os.urandom(10) for _ in range(1000)], {}
    for name, flags, call_flags in [
        ("both-ways", os.O_RDWR | os.O_SYNC, 0),
        ("appending", os.O_WRONLY | os.O_APPEND | os.O_DSYNC, 0),
        ("one-call", os.O_WRONLY, os.RWF_DSYNC),
        ("one-append", os.O_WRONLY, os.RWF_DSYNC | os.RWF_APPEND),
    ]:
        file, ends, sizes, is_over = os.open(a / name, flags | os.O_CREAT), [0], set(), threading.Event()
        wanted[name] = b""

        def watch():
            while not is_over.is_set():
                sizes.add((b / name).stat().st_size)

        (watcher := threading.Thread(target=watch)).start()
        for buffers in [large], [large], small, [large[:MIB]], [large[:MIB]], [large[:2 * MIB]], [large[:2 * MIB]], [large, *small]:
            data = b"".join(buffers)
            count = os.pwritev(file, buffers, -1, call_flags)
            rig.expect(count == len(data), f"{name}: a write of {len(data)} returned {count}")
            wanted[name] += data[:count]
            ends.append(len(wanted[name]))
        is_over.set(), watcher.join()
        rig.expect(sizes <= set(ends), f"{name}: another mount saw part of a call")

    for good in MIB, 2 * MIB, 2 * MIB + 8192:
        buffer = mmap.mmap(-1, 4 * MIB)
        buffer[:] = large[:4 * MIB]
        ctypes.CDLL(None).mprotect(ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + good), 4096, 0)
        file = os.open(a / str(good), os.O_RDWR | os.O_SYNC | os.O_CREAT)
        wanted[str(good)] = large[:os.write(file, buffer)] + large[:os.write(file, large)]

    rig.kill("a")
    for name, data in wanted.items():
        rig.expect((b / name).read_bytes() == data, f"{name}: the file is not what its calls had written")
