"""On a cached mount, a `read` can stop at a page's end after a second or two, if another mount shrinks its file while this one appends.

It returns no wrong byte, and the next `read` goes on. The append's call keeps the kernel from taking the smaller size, and waits for
the last page. The READ that has that page locked waits for the size to fall, or its caller would be given zeros. Only failing the READ
ends that, and the kernel then returns what it has copied. A fix must keep such an append from returning while a READ has that page."""
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cached
from rig import Rig

READER = r"""
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void end(int signal) { _exit(0); }
int main(void) {
    static char bytes[1 << 18];
    signal(SIGTERM, end);
    write(1, "\n", 1);
    for (;;) {
        long count = pread(0, bytes, sizeof bytes, 0);
        if (count < 0) return printf("%s", strerror(errno));
        if (memchr(bytes, 0, count)) return printf("zeros");
        if (count < 5000) return printf("%ld bytes, and the next gave %zd", count, pread(0, bytes, sizeof bytes, count));
    }
}
"""
ROUNDS = 40


def keep_shrinking(path: Path, until: float) -> None:
    while time.monotonic() < until:
        os.truncate(path, 5000)
        time.sleep(random.random() / 100)


def keep_appending(path: Path, until: float) -> None:
    while time.monotonic() < until:
        with open(path, "ab", buffering=0) as log:
            for _ in range(random.randrange(1, 4)):
                log.write(b"n" * 100)
                time.sleep(random.random() / 200)


def run(rig: Rig) -> None:
    rig.start(latency="1")
    here, there, program = cached.mount(rig, "a"), rig.mount("b"), rig.compile(READER)
    for name in map(str, range(ROUNDS)):
        (here / name).write_bytes(b"o" * 7000)
        cached.warm(here / name)
        with open(here / name, "rb") as file:
            reader = subprocess.Popen([program], stdin=file, stdout=subprocess.PIPE, text=True)
        reader.stdout.readline()
        until = time.monotonic() + 2
        with ThreadPoolExecutor() as pool:
            for task in pool.submit(keep_shrinking, there / name, until), pool.submit(keep_appending, here / name, until):
                task.result()
        reader.terminate()
        found = reader.communicate()[0]
        if not rig.expect(not found, f"a read of at least 5,000 bytes gave {found}"):
            return
