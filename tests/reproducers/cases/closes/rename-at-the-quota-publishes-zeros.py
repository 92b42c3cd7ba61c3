"""On a volume near its quota, `program tmp && mv tmp file` leaves the old file or the new one, even if the program writes through a mapping whose descriptor it has closed."""
import os
import subprocess

WRITER = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    long size = 8 << 20;
    int file = open(words[1], O_RDWR | O_CREAT | O_EXCL, 0666);
    if (file < 0 || posix_fallocate(file, 0, size)) return 1;
    char *bytes = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (bytes == MAP_FAILED || close(file)) return 1;
    memset(bytes, 'n', size);
    return munmap(bytes, size);
}
"""


def run(rig):
    rig.start()
    rig.tarn("quota", rig.url, "20MiB" if os.environ.get("CONTROL") else "12MiB", check=True)
    a = rig.mount("a")
    (a / "file").write_bytes(b"o" * (8 << 20))
    save = subprocess.run(["sh", "-c", '"$0" tmp && mv tmp file && sync .', rig.compile(WRITER)], cwd=a, check=False)
    found = (rig.mount("b") / "file").read_bytes()
    rig.expect(found in (b"o" * (8 << 20), b"n" * (8 << 20)), f"the save exited with {save.returncode}, and {found.count(0)} of the file's {len(found)} bytes are zeros")
