"""The commit for an unmapping has all that came before a `write` that is half-way through, and none of that call.

The call then goes on to its end, though a collection has meanwhile repacked what it shared a pack with. One that is killed leaves nothing.
"""
import os
import subprocess
import sys
import time

from late_mappings import MAP_FIXED, SIZE, store

READY, EARLIER = 20 << 20, 11 << 20
WRITER = f"""
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
buffer = libc.mmap(None, {READY} + 4096, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
ctypes.memmove(buffer, open(sys.argv[3], "rb").read(), {READY})
libc.mmap(ctypes.c_void_p(buffer + {READY}), 4096, 1, mmap.MAP_PRIVATE | {MAP_FIXED}, os.open(sys.argv[2], os.O_RDONLY), 0)
fd = os.open(sys.argv[1], os.O_WRONLY | int(sys.argv[4]))
os.pwrite(fd, b"e" * {EARLIER}, {SIZE})
os.lseek(fd, {SIZE} + 5000, os.SEEK_SET)
print(flush=True), input()
print(libc.write(fd, ctypes.c_void_p(buffer), {READY} + 4096))
os.close(fd)
"""


def run(rig):
    rig.start("--keep", "off", latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    rig.tarn("create", "s3://b/slow", check=True)
    page, data = rig.mount("slow", url="s3://b/slow") / "page", rig.home / "data"
    data.write_bytes(os.urandom(READY))
    for flags, is_killed in (0, False), (os.O_APPEND, False), (0, True), (os.O_APPEND, True):
        name = f"{'killed' if is_killed else 'whole'} {'append' if flags else 'write'}"
        page.write_bytes(b"p" * 4096)
        (a / name).write_bytes(b"o" * SIZE)
        writer = subprocess.Popen([sys.executable, "-c", WRITER, a / name, page, data, str(flags)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        unmap = store(a / name, is_written_back=False)
        rig.pause("slow")
        writer.stdin.write(b"\n")
        time.sleep(4)
        unmap()
        before = (b / name).read_bytes()
        rig.expect(before.startswith(b"n"), f"{name}: another mount read the old bytes after the unmapping")
        rig.expect(before[SIZE:] == b"e" * EARLIER, f"{name}: the commit lacks an earlier call, or has part of this one")
        if is_killed:
            writer.kill()
        else:
            rig.tarn("gc", rig.url, check=True)
        rig.resume("slow")
        count, start = writer.communicate()[0], SIZE + (EARLIER if flags else 5000)
        rig.expect(is_killed or int(count) == READY + 4096, f"{name}: the call was cut short")
        expected = before if is_killed else before[:start] + data.read_bytes() + b"p" * 4096
        rig.expect((rig.mount(name) / name).read_bytes() == expected, f"{name}: the file ends with the wrong bytes")
    rig.tarn("fsck", rig.url, check=True)
