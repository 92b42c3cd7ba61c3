"""A toy server that makes `syncfs` wait on a plain `fuse` mount, by way of a dirty inode (journal/syncfs.md).

Run it as root: unshare --mount timeout 20 python3 dirty_inode_trial.py DIRECTORY
"""
import ctypes
import mmap
import os
import queue
import struct
import sys
import threading
import time

LOOKUP, FORGET, GETATTR, SETATTR, OPEN, READ, WRITE, INIT = 1, 2, 3, 4, 14, 15, 16, 26
libc, place, held = ctypes.CDLL(None), sys.argv[1], queue.Queue()
device = os.open("/dev/fuse", os.O_RDWR)
assert libc.mount(b"toy", place.encode(), b"fuse.toy", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()) == 0

def reply(unique, body=b"", error=0):
    os.write(device, struct.pack("IiQ", 16 + len(body), -error, unique) + body)

def serve():
    while True:
        _, code, unique, node = struct.unpack_from("IIQQ", os.read(device, 1 << 20))
        attributes = struct.pack("6Q10I", node, 4097, *[0] * 7, 0o40755 if node == 1 else 0o100644, 1, *[0] * 5)
        if code == INIT:
            reply(unique, struct.pack("4I2HI40x", 7, 38, 1 << 17, 1, 16, 12, 1 << 16))
        elif code == LOOKUP:
            reply(unique, struct.pack("4Q2I6Q10I", 2, 0, 99, 99, 0, 0, 2, 4097, *[0] * 7, 0o100644, 1, *[0] * 5))
        elif code in (GETATTR, SETATTR):
            time.sleep(code == SETATTR)
            reply(unique, struct.pack("QII", 99, 0, 0) + attributes)
        elif code == OPEN:
            reply(unique, struct.pack("QII", 1, 1 << 5, 0))  # FOPEN_NOFLUSH, or a close would clean the inode
        elif code in (READ, WRITE):
            held.put(unique)
        elif code != FORGET:
            reply(unique, error=38)

def start(call, *arguments):
    threading.Thread(target=call, args=arguments, daemon=True).start()
    time.sleep(0.1)

def time_syncfs(label):
    began = time.monotonic()
    libc.syncfs(plain)
    print(f"{label}: {time.monotonic() - began:.3f} s", flush=True)

start(serve)
plain, direct = (os.open(f"{place}/file", os.O_RDWR | flag) for flag in (0, os.O_DIRECT))
time_syncfs("clean")
# `generic_file_direct_write` dirties the inode if the file has shrunk again while it waited for a locked page.
# Linux 7.3 passes over the pages twice, and raises the size between the two.
start(os.write, direct, mmap.mmap(-1, 8192))
write = held.get()
os.posix_fadvise(plain, 4096, 1, os.POSIX_FADV_WILLNEED)
second_page = held.get()
start(reply, write, struct.pack("II", 8192, 0))
os.posix_fadvise(plain, 0, 1, os.POSIX_FADV_WILLNEED)
first_page = held.get()
start(reply, second_page, bytes(4096))
start(os.fstat, plain)
start(reply, first_page, bytes(4096))
time_syncfs("dirty")
time_syncfs("again")

libc.umount2(place.encode(), 3)  # The server then ends with ENODEV.
os._exit(0)
