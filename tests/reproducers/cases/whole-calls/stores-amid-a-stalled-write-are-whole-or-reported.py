"""A mapping stores a record where a stalled `write` has already been. However that call ends, nothing is mixed or lost in silence.

A call that returns has all its bytes in the file and in the mapping, but for a record that was stored after they had been read.
A killed one leaves none, and then either the record is whole or `msync` fails.
"""
import ctypes
import itertools
import mmap
import os
import subprocess

from killed_writes import MIB, SYNC_FILE_RANGE_WRITE_AND_WAIT, WRITER
from processes import await_stack

TIMEOUT = 300


def run(rig):
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    a, b, shrinker, slow = rig.mount("a"), rig.mount("b"), rig.mount("shrinker", url="s3://b/other"), rig.mount("slow", url="s3://b/other")
    # It stays, since its end would close the file.
    program = rig.compile(WRITER.replace("return write(file, buffer, 4 * MIB) < 0;", 'printf("%zd\\n", write(file, buffer, 4 * MIB)), pause();'))
    scenes = itertools.product(("whole", "short", "killed"), (False, True), [b"SnSoSn"])
    for number, (end, is_read_first, record) in enumerate([*scenes, ("killed", True, b"Sn" * 200_000)]):
        name, scene = str(number), f"a {end} call, {'' if is_read_first else 'un'}read, beneath {len(record)} bytes"
        (slow / name).write_bytes(b"n" * 4 * MIB)
        (a / name).write_bytes(b"o" * 4 * MIB)
        writer = subprocess.Popen([program, a / name, slow / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        file, place = os.open(a / name, os.O_RDWR), slice(100, 100 + len(record))
        mapping = mmap.mmap(file, 0)
        rig.pause("slow")
        writer.stdin.write(b"\n")
        await_stack(writer.pid, "filemap_fault")
        assert not is_read_first or os.pread(file, MIB, 0) == b"n" * MIB
        mapping[place] = record
        ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE_AND_WAIT)
        if end == "killed":
            writer.kill()
        elif end == "short":
            os.truncate(shrinker / name, 2 * MIB)
        rig.resume("slow")
        count = int(writer.stdout.readline() or 0)
        assert count == {"whole": 4, "short": 2, "killed": 0}[end] * MIB
        expected = bytearray((b"n" * count).ljust(4 * MIB, b"o"))
        if is_read_first or not count:
            expected[place] = record
        if end == "short":
            os.fsync(file)  # The daemon hears of such an end only a moment after the program.
        if count:
            rig.expect(mapping[:] == expected, f"{scene}: the mapping is wrong once it has returned")
        try:
            mapping.flush()
            is_reported = False
        except OSError:
            is_reported = rig.expect(is_read_first and not count, f"{scene}: msync failed")
        writer.kill(), writer.wait()
        found = (b / name).read_bytes()
        if is_reported:
            expected[place] = found[place]
        rig.expect(found == expected, f"{scene}: the file has {found[98:108]}, and {found.count(b'n')} of the call's bytes")
