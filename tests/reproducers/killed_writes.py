"""A program is killed half-way through a `write`, during which stores through a mapping of its file were written back."""
import ctypes
import mmap
import os
import subprocess

from processes import await_stack

MIB = 1 << 20
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
WRITER = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#define MIB (1 << 20)
int main(int count, char **words) {
    int file = open(words[1], O_WRONLY);
    /* Only the first half of the buffer is in memory. */
    char *buffer = mmap(0, 4 * MIB, PROT_READ, MAP_PRIVATE, open(words[2], O_RDONLY), 0);
    madvise(buffer, 4 * MIB, MADV_RANDOM);
    for (int at = 0; at < 2 * MIB; at += 4096) if (!buffer[at]) return 1;
    setbuf(stdout, 0), puts("ready"), getchar();
    return write(file, buffer, 4 * MIB) < 0;
}
"""


def kill_write_beside_stores(rig, stores):
    """Expects that the call leaves no bytes, and returns what another mount reads. `stores` gives the bytes for each offset."""
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"n" * 4 * MIB)
    (a / "f").write_bytes(b"o" * 4 * MIB)
    file = os.open(a / "f", os.O_RDWR)
    mapping = mmap.mmap(file, 4 * MIB)
    writer = subprocess.Popen([rig.compile(WRITER), a / "f", slow / "buffer"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert writer.stdout.readline() == b"ready\n"
    rig.pause("slow")
    writer.stdin.write(b"\n")
    await_stack(writer.pid, "filemap_fault")

    for place, data in stores.items():
        mapping[place:place + len(data)] = data
    long = ctypes.c_long
    assert ctypes.CDLL(None).sync_file_range(file, long(0), long(0), SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0
    writer.kill()
    rig.resume("slow")
    writer.wait()
    mapping.flush()

    found = (b / "f").read_bytes()
    left = found.count(b"n") - sum(data.count(b"n") for data in stores.values())
    rig.expect(left <= 0, f"the killed call left {left} bytes")
    return found
