"""While a program extends a file, another on the same mount that calls `fstat` and then `sendfile` is sent the new bytes, and never the zeros that padded the old last page."""
import fcntl
import os
import subprocess

SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>
/* Keeps sending the end of a file, up to the size that fstat shows, until it has sent the full size or a zero. */
int main(int argc, char **argv) {
    int file = open(argv[1], O_RDONLY), copy = memfd_create("copy", 0);
    static char sent[1 << 20];
    long full;
    sscanf(argv[2], "%ld", &full);
    puts("ready"), fflush(stdout);
    for (off_t from = 0, to = 0; to < full; from = to ? (to - 1) / 4096 * 4096 : 0) {
        struct stat shown;
        if (fstat(file, &shown) || lseek(copy, 0, SEEK_SET)) return 1;
        to = from;
        if (sendfile(copy, file, &to, shown.st_size - from) < 0 || pread(copy, sent, to - from, 0) != to - from) return 1;
        char *zero = memchr(sent, 0, to - from);
        if (zero) return printf("%ld", from + (zero - sent)), 0;
    }
}"""
SIZES = [100, 5000, 2900] * 40
# The flags of each writer's `open`, and those that it sets afterwards.
WRITERS = {
    "appends": (os.O_APPEND, os.O_APPEND),
    "synchronous appends": (os.O_APPEND | os.O_DSYNC, os.O_APPEND),
    "switched appends": (os.O_DSYNC, os.O_APPEND),
    "plain writes": (0, 0),
}


def run(rig):
    rig.start(latency="2")
    program, mount = rig.compile(SOURCE), rig.mount("a")
    for name, (flags, later_flags) in WRITERS.items():
        (path := mount / name).touch()
        readers = [subprocess.Popen([program, path, str(sum(SIZES))], stdout=subprocess.PIPE, text=True) for _ in range(2)]
        assert all(reader.stdout.readline() for reader in readers)
        for size in SIZES:
            file = os.open(path, os.O_WRONLY | flags)
            fcntl.fcntl(file, fcntl.F_SETFL, later_flags)
            os.lseek(file, 0, os.SEEK_END)
            assert os.write(file, b"x" * size) == size
            os.close(file)
        for reader in readers:
            offset = reader.communicate()[0]
            assert reader.returncode == 0
            rig.expect(not offset, f"beside {name}, sendfile sent a zero at offset {offset}")
