"""A file is read while a program on the same mount appends to it. No `read` may end before the file does."""
import os
import subprocess
import time

import warming

READER = r"""
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    static char path[999], bytes[1 << 18];
    while (scanf("%s", path) == 1) {
        long file = open(path, O_RDONLY), count = pread(file, bytes, sizeof bytes, 0);
        puts(""), fflush(stdout);
        while (count == 5000) count = pread(file, bytes, sizeof bytes, 0);
        close(file), printf("%ld\n", count), fflush(stdout);
    }
}
"""


def run(rig):
    rig.start(latency="1")
    a = rig.mount("a")
    reader = subprocess.Popen([rig.compile(READER)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    for number in range(300):
        (path := a / str(number)).write_bytes(b"o" * 5000)
        warming.warm(path)
        reader.stdin.write(f"{path}\n"), reader.stdout.readline()
        file, began = os.open(path, os.O_WRONLY | os.O_APPEND), time.monotonic()
        os.write(file, b"n" * 3000), os.close(file)
        count = int(reader.stdout.readline())
        if not rig.expect(count == 8000, f"in round {number}, a read of 5,000 or 8,000 bytes gave {count}, after {time.monotonic() - began:.1f} s"):
            return
