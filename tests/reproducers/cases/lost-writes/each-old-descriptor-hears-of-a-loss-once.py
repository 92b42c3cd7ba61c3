"""As on a disk, a loss fails one fsync through the first new descriptor, and one through each that was open by then. It fails no other."""
import mmap
import os
import subprocess
import sys

from lost_extensions import rejoin
from lost_tokens import succeeds

WRITER = "import os; os.write(os.open('file', os.O_WRONLY), b'lost'); print(flush=True), os.read(0, 1)"


def run(rig):
    def write_and_sync():
        os.write(new := os.open(a / "file", os.O_WRONLY), b"text")
        return succeeds(os.fsync, new)

    def store_and_sync():
        pages[9] += 1
        return succeeds(pages.flush)

    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    (a / "file").write_bytes(bytes(4096))
    writer = subprocess.Popen([sys.executable, "-c", f"input(); {WRITER}"], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    pages = mmap.mmap(os.open(a / "file", os.O_RDWR), 0)
    assert store_and_sync()
    writer.stdin.write(b"\n")
    assert writer.stdout.readline()
    rig.restart("a")
    writer.communicate()
    rejoin(rig)
    found = [bool(call()) for call in (write_and_sync, store_and_sync) * 3]
    rig.expect(found == [False, False, True, True, True, True], f"new descriptors and an old mapping synced in turn, and these succeeded: {found}")
