"""On a volume near its quota, `program tmp && mv tmp file` succeeds, and replaces a saved file by one that is half zeros, if the program writes through a mapping.

It reserves the room with `posix_fallocate`, and checks every call. None fails. It closes its descriptor once it has the mapping, as mmap(2) allows.
Leaving that close to the exit does the same.

Kind: lost-data
Needs: plain use (a quota that has no room for a second copy of the file)
Promise: 20, "`rename` or `link` commits the file, so no empty one is published", and 3, "An unsynced write vanishes whole or not at all". semantics.md lets a store
    that does not fit be lost, but says that "`msync`, `fsync` or `close` gives `EDQUOT`", and that "Only a rename always replaces a file whole".
Cause: read, not traced. `require_none_refused`, through `write_back_whole` (fuse/src/kernel_cache/dirty_pages.rs), fails a rename only while a handle that
    may have lost stores is open. Once the mapping has gone, the loss is only in `Losses::unreported` (fs/src/losses.rs), which fsync alone looks at.
Fix: as for `rename-after-an-outage-publishes-an-empty-file`. Also have `fallocate` give `EDQUOT` if its bytes do not fit now, which is how such a program expects to be told.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
