"""Programs on two mounts each own some bytes of the same pages, and change them in every way at once, while the kernel keeps dropping those pages.
Each always reads back what it last wrote, and the file ends with the last value of every byte.
"""
import subprocess

SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define SIZE 12000
/* FILE OWNER OWNERS: changes the bytes whose offsets leave OWNER when divided by OWNERS, and prints their last values. */
int main(int argc, char **argv) {
    int file = open(argv[1], O_RDWR), synchronous = open(argv[1], O_WRONLY | O_SYNC), owner = atoi(argv[2]), owners = atoi(argv[3]);
    volatile char *pages = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    static char own[SIZE];
    srand(owner + 1);
    for (long end = time(0) + 15; time(0) < end;) {
        int at = rand() % 40 * (SIZE / 40 / owners * owners) + owner, way = rand() % 16, failed = 0;
        char value = rand() % 4, found = pages[at];
        if (way == 0) failed = pread(file, &found, 1, at) != 1;
        if (found != own[at]) return fprintf(stderr, "byte %d is %d after %d was written\n", at, found, own[at]), 1;
        if (way == 1) failed = pwrite(file, &value, 1, at) != 1;
        else if (way == 2) failed = pwrite(synchronous, &value, 1, at) != 1;
        else if (way == 3) value = 0, failed = fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, 1);
        else pages[at] = value;
        own[at] = value;
        if (way == 4) failed = fsync(file);
        if (way == 5) munmap(mmap(0, SIZE, PROT_READ, MAP_SHARED, file, 0), SIZE);
        if (failed) return perror("a call failed"), 1;
    }
    return fsync(file) || write(1, own, SIZE) != SIZE;
}"""
OWNERS = 4


def run(rig):
    rig.start(latency="0")
    program, mounts = rig.compile(SOURCE), [rig.mount("a"), rig.mount("b")]
    (mounts[0] / "file").write_bytes(bytes(12000))
    writers = [subprocess.Popen([program, mounts[owner % 2] / "file", str(owner), str(OWNERS)], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
               for owner in range(OWNERS)]
    outputs = [writer.communicate() for writer in writers]
    for owner, (own, complaint) in enumerate(outputs):
        if rig.expect(own, f"writer {owner}: {complaint.decode().strip()}"):
            for mount in mounts:
                rig.expect((mount / "file").read_bytes()[owner::OWNERS] == own[owner::OWNERS], f"writer {owner} has lost bytes")
