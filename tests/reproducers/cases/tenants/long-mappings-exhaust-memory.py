"""The daemon's memory does not grow with the list of a caller's mappings, which it searches for a queued write.

A user without privileges maps a file with a very long path many times, and then writes through io_uring.
"""
import subprocess
from pathlib import Path

TENANT = r"""
#include <fcntl.h>
#include <linux/io_uring.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    char name[256] = {0};
    int file = open(words[1], O_WRONLY | O_CREAT, 0600);
    memset(name, 'x', 255);
    for (int depth = 0; depth < 40; depth++) if (mkdir(name, 0700) || chdir(name)) return 1;
    int mapped = open("f", O_RDWR | O_CREAT, 0600);
    for (int times = 0; times < 40000; times++) if (mmap(0, 4096, PROT_READ, MAP_PRIVATE, mapped, 0) == MAP_FAILED) return 2;
    struct io_uring_params p = {0};
    int ring = syscall(SYS_io_uring_setup, 8, &p);
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *calls = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    calls[0] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = file, .addr = (long)name, .len = 255};
    *(unsigned *)(queues + p.sq_off.tail) = 1;
    syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0);
    return ((struct io_uring_cqe *)(queues + p.cq_off.cqes))->res != 255;
}
"""


def run(rig):
    rig.start(latency="5")
    a, local = rig.mount("a"), rig.home / "local"
    local.mkdir()
    a.chmod(0o1777), local.chmod(0o1777)
    subprocess.run([rig.compile(TENANT), a / "f"], cwd=local, user=1000, group=1000, extra_groups=[], check=True)
    peak = int(Path(f"/proc/{rig.pids['a']}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    rig.expect(peak < 100, f"one write of a user made the daemon take {peak} MiB")
