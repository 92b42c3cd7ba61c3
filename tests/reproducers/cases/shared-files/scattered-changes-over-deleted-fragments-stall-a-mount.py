"""A mount stays responsive while it reads and commits many separate changes, though another has just replaced the many fragments beneath them."""
import ctypes
import mmap
import os
import time

SIZE, WRITE_AND_WAIT = 48_000, 7


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")

    def processor_seconds():
        with open(f"/proc/{rig.pids['a']}/stat") as stat:
            return int(stat.read().rpartition(")")[2].split()[11]) / os.sysconf("SC_CLK_TCK")

    for name in "stored", "written":
        rig.fragment(b / name, SIZE // 2)
        here = os.open(a / name, os.O_RDWR)
        if name == "stored":
            pages = mmap.mmap(here, 0)
            pages[1::4] = b"a" * (SIZE // 4)
            ctypes.CDLL(None).sync_file_range(here, ctypes.c_long(0), ctypes.c_long(0), WRITE_AND_WAIT)
        else:
            for at in range(1, SIZE, 4):
                os.pwrite(here, b"a", at)
        with open(b / name, "r+b") as there:
            there.write(b"b" * SIZE)
        began = processor_seconds()
        rig.expect(os.pread(here, SIZE, 0) == b"babb" * (SIZE // 4), f"the {name} file reads wrongly")
        os.fsync(here)
        used = processor_seconds() - began
        rig.expect(used < 2, f"the read and the fsync of the {name} file took {used:.1f} s of processor")
        rig.expect((b / name).read_bytes() == b"babb" * (SIZE // 4), f"the {name} file is wrong")
