"""A mount stays responsive while it hands over many separate changes to a file of many fragments, which another then replaces.

So it does if it was stalled meanwhile, and must find that its changes have been overtaken. Stores are not, since the other waits for them.
"""
import contextlib
import ctypes
import mmap
import os
import threading

from lost_tokens import stalled, succeeds

SIZE, WRITE_AND_WAIT = 48_000, 7


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")

    def processor_seconds():
        with open(f"/proc/{rig.pids['a']}/stat") as stat:
            return int(stat.read().rpartition(")")[2].split()[11]) / os.sysconf("SC_CLK_TCK")

    for how, stalls in ("stored", False), ("written", False), ("stored", True), ("written", True):
        name = how + (" and stalled" if stalls else "")
        rig.fragment(b / name, SIZE // 2)
        here = os.open(a / name, os.O_RDWR)
        if how == "stored":
            pages = mmap.mmap(here, 0)
            pages[1::4] = b"a" * (SIZE // 4)
            ctypes.CDLL(None).sync_file_range(here, ctypes.c_long(0), ctypes.c_long(0), WRITE_AND_WAIT)
        else:
            for at in range(1, SIZE, 4):
                os.pwrite(here, b"a", at)
        began, is_overtaken = processor_seconds(), stalls and how == "written"
        if stalls and not is_overtaken:
            threading.Timer(4, rig.resume, ["a"]).start()
        with stalled(rig, "a") if stalls else contextlib.nullcontext(), open(b / name, "r+b") as there:
            there.write(b"b" * (SIZE - 4))
        rig.expect(succeeds(os.fsync, here) != is_overtaken, f"the fsync of the {name} file had the wrong outcome")
        expected = b"b" * (SIZE - 4) + (b"x\0x" if is_overtaken else b"xax")
        rig.expect(os.pread(here, SIZE, 0) == expected, f"the {name} file reads wrongly")
        used = processor_seconds() - began
        rig.expect(used < 2, f"the commit and the read of the {name} file took {used:.1f} s of processor")
        rig.expect((b / name).read_bytes() == expected, f"the {name} file is wrong")
