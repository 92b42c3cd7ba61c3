"""A `write` stalls, its file is mapped meanwhile, and the call then ends at a bad address. Once it has returned, its program's mapping has the bytes that it has counted."""
import mmap
import os
import subprocess

from killed_writes import MIB, WRITER
from processes import await_stack

ROUNDS = 10
MAP = "char *pages = mmap(0, MIB, PROT_READ, MAP_SHARED, open(words[1], O_RDONLY), 0);"
LOOK = 'long done = write(file, buffer, 4 * MIB); return printf("%ld %c\\n", done, *pages) < 0;'


def run(rig):
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    a, shrinker, slow = rig.mount("a"), rig.mount("shrinker", url="s3://b/other"), rig.mount("slow", url="s3://b/other")
    program = rig.compile(WRITER.replace("setbuf(", MAP + "setbuf(").replace("return write(file, buffer, 4 * MIB) < 0;", LOOK))
    for name in map(str, range(ROUNDS)):
        (slow / name).write_bytes(b"n" * 4 * MIB)
        (a / name).write_bytes(b"o" * 4 * MIB)
        writer = subprocess.Popen([program, a / name, slow / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        with open(a / name, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            rig.pause("slow")
            writer.stdin.write(b"\n")
            await_stack(writer.pid, "filemap_fault")
            assert mapping[:1] in b"on"
            os.truncate(shrinker / name, 2 * MIB)
            rig.resume("slow")
            count, byte = writer.communicate()[0].split()
        assert int(count) == 2 * MIB
        if not rig.expect(byte == b"n", f"in round {name}, the mapping had the old byte after the call had returned"):
            return
