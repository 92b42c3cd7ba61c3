"""A large `read` shows one commit, even if a compaction deletes the old bytes while it is under way."""
import os
import subprocess
import sys
import time

SIZE = 192 << 20
# The call stalls at a page of another volume, between its first and its last bytes.
READER = f"""
import mmap, os, sys
page = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
file, first, rest = os.open(sys.argv[1], os.O_RDONLY), bytearray(2 << 20), bytearray({SIZE} - (2 << 20) - 4096)
print(flush=True), input()
os.readv(file, [first, page, rest])
print(first[:3].decode(), rest[-3:].decode())
"""


def run(rig):
    rig.start("--keep", "off", latency="0")
    rig.tarn("create", "s3://b/stalled", check=True)
    (page := rig.mount("stalled", url="s3://b/stalled") / "page").write_bytes(bytes(4096))
    b, a = rig.mount("b", "--cache-size", "0"), rig.mount("a", "--cache-size", "0")
    (b / "file").write_bytes(b"old" + os.urandom(SIZE - 6) + b"old")
    reader = subprocess.Popen([sys.executable, "-c", READER, a / "file", page], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    reader.stdout.readline()
    rig.pause("stalled")
    reader.stdin.write(b"\n")
    time.sleep(1)
    (b / "file").write_bytes(b"new" + bytes(SIZE - 6) + b"new")
    rig.tarn("gc", rig.url, check=True)
    rig.resume("stalled")
    first, last = reader.communicate()[0].split()
    rig.expect(first == last, f"one read began with {first} and ended with {last}")
