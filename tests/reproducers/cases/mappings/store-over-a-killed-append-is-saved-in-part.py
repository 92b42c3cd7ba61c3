"""A mapping stores a record over a stalled append to a file that has just been emptied. That call is killed, and leaves none of its bytes. The record is whole, or `msync` fails."""
import ctypes
import mmap
import os
import subprocess

from killed_writes import MIB, SYNC_FILE_RANGE_WRITE_AND_WAIT, WRITER
from processes import await_stack


def run(rig):
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    a, b, slow = rig.mount("a"), rig.mount("b"), rig.mount("slow", url="s3://b/other")
    program = rig.compile(WRITER.replace("O_WRONLY", "O_WRONLY | O_APPEND"))
    for name in "written back before the kill", "written back after it":
        (slow / name).write_bytes(b"n" * 4 * MIB)
        (a / name).write_bytes(b"old")
        writer = subprocess.Popen([program, a / name, slow / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        file = os.open(a / name, os.O_RDWR | os.O_TRUNC)
        os.write(file, b"o" * 10)
        rig.pause("slow")
        writer.stdin.write(b"\n")
        await_stack(writer.pid, "filemap_fault")
        mapping = mmap.mmap(file, 4096)
        assert mapping[100:104] == b"nnnn"
        mapping[100:104] = b"SnSn"
        if "before" in name:
            ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE_AND_WAIT)
        writer.kill()
        rig.resume("slow")
        writer.wait()
        try:
            mapping.flush()
            is_reported = False
        except OSError:
            is_reported = True
        found = (b / name).read_bytes()
        print(name, is_reported, len(found), found[:110])
        rig.expect(is_reported or found[100:104] == b"SnSn", f"a store of SnSn, {name}, left {found[100:104]}")
        rig.expect(found.count(b"n") <= 2, f"beneath a store {name}, the killed call left {found.count(b'n')} bytes")
