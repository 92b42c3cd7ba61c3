"""On a mount that is cut off, io_uring and sendfile find nothing at a file's old end after another mount's close, where a plain read waits and finds more.

Kind: wrong-answer
Cause: the kernel answers them from its own size, with no request (journal/bugs/stale-pages-after-stall.md).
Fix: a larger size would make them ask. FIONREAD reports that size as it is, so it would stay wrong.
"""
import ctypes
import fcntl
import os
import struct
import termios
import threading


def run(rig):
    rig.start(latency="5")
    uring, a, b = rig.uring(), rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"one\n")
    file = os.open(b / "file", os.O_RDONLY)
    rig.cut("b")
    with open(a / "file", "ab") as log:
        log.write(b"two\n")
    healing = threading.Timer(2, rig.heal, ["b"])
    healing.start()
    (size,) = struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4)))
    rig.expect(size == 8, f"FIONREAD gives {size} of 8 bytes")
    rig.expect(uring(0, file, ctypes.create_string_buffer(4), 4, ctypes.c_long(4), 0) != 0, "io_uring finds the old end")
    rig.expect(os.sendfile(os.memfd_create("sent"), file, 4, 4) != 0, "sendfile finds the old end")
    healing.join()
