"""A `read` gives no zeros and no error while the file's size changes, and afterwards gives the new bytes."""
import os
import random
import subprocess

READER = r"""
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void end(int signal) { _exit(0); }
int main(void) {
    static char bytes[1 << 16];
    signal(SIGTERM, end);
    write(1, "\n", 1);
    for (;;) {
        ssize_t length = pread(0, bytes, sizeof bytes, 0);
        if (length <= 0 || memchr(bytes, 0, length))
            return printf("%zd bytes, %s", length, length > 0 ? "some of them zeros" : strerror(errno));
    }
}
"""
FILES = 12
CHANGES = 12


def run(rig):
    rig.start(latency="0-1")
    here, there, reader, dice = rig.mount("a"), rig.mount("b"), rig.compile(READER), random.Random(1)
    for number in range(FILES):
        path, changer = here / f"{number}", (here, there, there)[number % 3]
        path.write_bytes(bytes := b"0" * 5001)
        with open(path, "rb", buffering=0) as file:
            file.read()
            readers = [subprocess.Popen([reader], stdin=file, stdout=subprocess.PIPE, text=True) for _ in range(2)]
            [process.stdout.readline() for process in readers]
            for change in range(CHANGES):
                size = dice.randrange(1, 13000)
                with open(changer / path.name, "r+b", buffering=0) as written:
                    if size < len(bytes):
                        written.truncate(size)
                    else:
                        os.pwrite(written.fileno(), (b"%x" % change) * (size - len(bytes)), len(bytes))
                bytes = bytes[:size].ljust(size, b"%x" % change)
                rig.expect(os.pread(file.fileno(), 1 << 16, 0) == bytes, f"file {number} is old after change {change} on {changer.name}")
            for process in readers:
                process.terminate()
                found = process.communicate()[0]
                rig.expect(not found, f"a read of file {number}, changed on {changer.name}, gave {found}")
