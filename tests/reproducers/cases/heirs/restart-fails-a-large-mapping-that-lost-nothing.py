"""A mapping with more pages than an heir is left twins for goes on after a kill, if all its stores were saved. One with unsaved stores keeps them or fails."""
import mmap
import os

from lost_extensions import rejoin
from lost_tokens import succeeds

SIZE = 48 << 20


def run(rig):
    rig.start(latency="2")
    b, a, mapped = rig.mount("b"), rig.mount("a", "--restart"), {}
    for name in "clean", "dirty":
        (b / name).write_bytes(b"o" * SIZE)
        pages = mmap.mmap(file := os.open(a / name, os.O_RDWR), 0)
        assert pages.find(b"x") < 0
        pages[-1] = ord("1")
        mapped[name] = file, pages
        if name == "clean":
            pages.flush()
            rig.restart("a")
            rig.expect(succeeds(os.fsync, file), "a kill that had lost nothing failed an fsync")
    os.kill(rig.pids["a"], 9)
    rejoin(rig)
    for name, (file, pages) in mapped.items():
        with open(b / name, "r+b") as other:
            os.pwrite(other.fileno(), b"b", SIZE - 2)
        try:
            os.fsync(file)
        except OSError as error:
            rig.expect(name == "dirty", f"fsync of a mapping that had lost nothing said `{error.strerror}`")
            continue
        pages[-3] = ord("2")
        pages.flush()
        found = (b / name).read_bytes()[-4:]
        rig.expect(found == b"o2b1", f"the {name} file ends with {found}")
