"""A read() into a shared mapping reaches the mapped file even if its thread has the id of an earlier one that had no such mapping."""
import ctypes
import mmap
import os
import signal
import struct
import time

PART, CLONE3 = 1 << 20, 435


def fork_as(pid):
    wanted = ctypes.c_int(pid)
    arguments = struct.pack("11Q", 0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(wanted), 1, 0)
    child = ctypes.PyDLL(None).syscall(ctypes.c_long(CLONE3), arguments, ctypes.c_long(len(arguments)))
    assert child in (0, pid)
    return child


def run(rig):
    rig.start(latency="5")
    data = os.urandom(6 * PART)
    (rig.mount("first") / "source").write_bytes(data)
    rig.umount("first")

    def slowly(method, path, headers, forward):
        time.sleep(0.5 if method == "GET" and "pack/" in path else 0)
        return forward()

    a = rig.mount("a", env=rig.proxy(slowly))
    source, target = os.open(a / "source", os.O_RDONLY), os.open(a / "target", os.O_RDWR | os.O_CREAT)
    os.write(target, b"." * PART), os.fsync(target), os.fstat(target)
    pages = mmap.mmap(target, PART)
    pages[:]
    if (pid := os.fork()) == 0:
        libc = ctypes.CDLL(None)
        libc.munmap(ctypes.byref(ctypes.c_char.from_buffer(pages)), ctypes.c_long(PART))
        os.pread(target, 1, 0)
        os._exit(0)
    os.waitpid(pid, 0)
    if fork_as(pid) == 0:
        os._exit(os.preadv(source, [pages], 3 * PART) != PART)
    time.sleep(0.2)
    mmap.mmap(target, PART)
    assert os.waitpid(pid, 0)[1] == 0
    os.fsync(target)
    rig.expect(os.pread(target, PART, 0) == data[3 * PART:][:PART], "the read succeeded, and its bytes are not in the file")
