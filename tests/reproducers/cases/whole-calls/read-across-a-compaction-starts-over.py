"""Every byte of a large `read` is one commit's, though a compaction deletes the one that it began with, whether the new one is as long, shorter, or ends before the call's place."""
import hashlib
import os
import subprocess
import sys

from processes import await_stack

MIB = 1 << 20
SIZE = 128 * MIB
# The call stalls at a page of another volume.
READER = f"""
import hashlib, mmap, os, sys
page = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
file, buffers = os.open(sys.argv[1], os.O_RDONLY), [bytearray(777), bytearray({3 * MIB}), page, bytearray({SIZE})]
print(flush=True), input()
count = os.preadv(file, buffers, 5)
print(count, hashlib.sha1(b"".join(buffers)[:count]).hexdigest())
"""
TIMEOUT = 300


def run(rig):
    rig.start("--keep", "off", latency="0")
    rig.tarn("create", "s3://b/stalled", check=True)
    (page := rig.mount("stalled", url="s3://b/stalled") / "page").write_bytes(bytes(4096))
    b, a = rig.mount("b", "--cache-size", "0"), rig.mount("a", "--cache-size", "0")
    for size in SIZE, 96 * MIB + 1, MIB:
        old, new = os.urandom(SIZE), (os.urandom(1021) * (size // 1000))[:size]
        (b / "file").write_bytes(old)
        reader = subprocess.Popen([sys.executable, "-c", READER, a / "file", page], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        reader.stdout.readline()
        rig.pause("stalled")
        reader.stdin.write(b"\n")
        await_stack(reader.pid, "filemap_fault")
        (b / "file").write_bytes(new)
        rig.tarn("gc", rig.url, check=True)
        rig.resume("stalled")
        count, digest = reader.communicate()[0].decode().split()
        allowed = [old[5:], new[5:]] + [old[5:5 + int(count)]] * (size < 5 + int(count))
        rig.expect(digest in (hashlib.sha1(it).hexdigest() for it in allowed), f"beside a new file of {size} bytes, a read gave {count} that are no commit's")
