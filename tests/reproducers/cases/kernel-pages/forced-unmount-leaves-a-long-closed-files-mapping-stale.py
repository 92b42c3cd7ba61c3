"""After `umount -f` of a mount that is in use, a mapping of some seconds' age shows no old bytes, though no program has a descriptor of its file.

The daemon's own descriptor passes to an heir, breaks no lease, drops no page, and holds up no unmount once the mapping has gone.
"""
import contextlib
import ctypes
import mmap
import os
import subprocess
import time
from pathlib import Path

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    int file = open(words[1], O_RDWR);
    char *pages = mmap(0, 1, PROT_READ, MAP_SHARED, file, 0), byte;
    if (count > 2 ? fcntl(file, F_SETLEASE, F_WRLCK) : close(file)) return 1;
    while (read(0, &byte, 1) > 0) byte = *pages, write(1, &byte, 1);
}"""


def run(rig):
    rig.start(latency="5")
    program, b, a, c = rig.compile(SOURCE), rig.mount("b"), rig.mount("a"), rig.mount("c")
    for name in "file", "leased":
        (b / name).write_bytes(b"o")

    def start(*words):
        mapper = subprocess.Popen([program, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        mapper.stdin.write(b"\n")
        assert mapper.stdout.read(1) == b"o"
        return mapper

    def await_own_descriptor(name, path):
        def is_kept(link):
            with contextlib.suppress(OSError):
                return os.readlink(link) == path

        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if any(map(is_kept, Path(f"/proc/{(rig.home / f'{name}.pid').read_text().strip()}/task").glob("*/fd/*"))):
                    return
            time.sleep(0.1)

    def keeps_page(name):
        with open(b / name, "w+b") as file:
            file.truncate(4096)
            with mmap.mmap(file.fileno(), 0) as pages:
                pages[0], is_cached = 1, ctypes.c_ubyte()
                pages.flush()
                await_own_descriptor("b", f"/{name}")
                assert ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(pages)), 4096, ctypes.byref(is_cached)) == 0
                return is_cached.value & 1

    # A daemon that is starved for a moment revokes its pages, whereas the open would drop them every time.
    rig.expect(any(map(keeps_page, "xyz")), "the daemon's open drops a file's pages")

    holder, reader, mapper = start(c / "leased", "lease"), start(c / "file"), start(a / "file")
    await_own_descriptor("c", "/file")
    reader.communicate(), holder.communicate()
    rig.expect(holder.returncode == 0, f"the holder of a lease ended with {holder.returncode}")
    rig.umount("c").check_returncode()

    rig.tarn("upgrade", a, check=True)
    mapper.stdin.write(b"\n")
    assert mapper.stdout.read(1) == b"o"
    await_own_descriptor("a", "/file")
    assert "busy" in subprocess.run(["umount", "-f", a], check=False, capture_output=True, text=True).stderr
    (b / "file").write_bytes(b"n")
    rig.expect(mapper.communicate(b"\n", timeout=45)[0] != b"o", "the mapping shows the old byte after another mount's close")
