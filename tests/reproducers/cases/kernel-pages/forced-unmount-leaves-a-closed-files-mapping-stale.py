"""After `umount -f` of a mount that is in use, a mapping that is under 2 s old shows old bytes for ever if no program has a descriptor of its file.

Kind: wrong-answer
Cause: the kernel takes no notification after the abort, and opens no file (journal/bugs/forced-unmount-leaves-mappings-stale.md).
"""
import subprocess
import time

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    int file = open(words[1], O_RDONLY);
    char *pages = mmap(0, 1, PROT_READ, MAP_SHARED, file, 0), byte;
    for (close(file); read(0, &byte, 1) > 0; write(1, &byte, 1)) byte = *pages;
}"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_bytes(b"o")
    mapper = subprocess.Popen([rig.compile(SOURCE), a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    mapper.stdin.write(b"\n")
    assert mapper.stdout.read(1) == b"o"
    assert "busy" in subprocess.run(["umount", "-f", a], check=False, capture_output=True, text=True).stderr
    (b / "file").write_bytes(b"n")
    time.sleep(2)
    rig.expect(mapper.communicate(b"\n", timeout=45)[0] != b"o", "the mapping shows the old byte after another mount's close")
