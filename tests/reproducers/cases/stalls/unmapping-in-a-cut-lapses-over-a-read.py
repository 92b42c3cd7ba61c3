"""A mount that is cut off as a program unmaps a closed file keeps those stores and carries on, though another mount reads the file meanwhile.

The unmapping waits for its commit's second copy only while the read lease lasts. That commit must still be one that can be voided.
"""
import subprocess
import time

from held_logs import carries_on

PAGE = 4096
MAPPER = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int file = open(argv[1], O_RDWR);
    char word, *pages = mmap(0, 3 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    pages[0] = pages[2 * 4096] = 'N';
    return write(1, "", 1) != 1 || read(0, &word, 1) != 1 || munmap(pages, 3 * 4096);
}
"""


def run(rig):
    rig.start(latency="5")
    _, a, b = (rig.mount(name) for name in ("steward", "a", "b"))
    (a / "file").write_bytes(b"o" * 3 * PAGE)
    mapper = subprocess.Popen([rig.compile(MAPPER), a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    mapper.stdout.read(1)
    rig.cut("a")
    mapper.stdin.write(b"\n")
    time.sleep(0.2)
    (b / "file").read_bytes()
    time.sleep(1)
    rig.heal("a")
    rig.expect(mapper.wait() == 0, "the program failed")
    rig.expect(carries_on(a), "the mount lapsed")
    deadline = time.monotonic() + 10
    while (found := (b / "file").read_bytes()[::PAGE]) != b"NoN" and time.monotonic() < deadline:
        time.sleep(0.1)
    rig.expect(found == b"NoN", f"the stores are lost: the pages begin with {found}")
