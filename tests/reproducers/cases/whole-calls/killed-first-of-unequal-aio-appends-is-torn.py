"""Of two appends of different lengths in one `io_submit`, the first is taken back if its program is killed before it has written as much as the shorter has.

One that has finished is kept, whichever is the longer, and wherever a bad address has ended it.
"""
import subprocess
import time

from aio_appends import WRITER

MIB = 1 << 20
SHORT, LONG = 32 * MIB, 48 * MIB


def run(rig):
    rig.start(latency="5")
    a, b, program = rig.mount("a"), rig.mount("b"), rig.compile(WRITER)

    def kill_beyond(size, *arguments):
        (a / "f").write_bytes(b"")
        writer = subprocess.Popen([program, a / "f", *map(str, arguments)])
        while (a / "f").stat().st_size <= size and writer.poll() is None:
            time.sleep(0.001)
        writer.kill(), writer.wait()
        return (b / "f").read_bytes().count(b"a")

    for has_vectors in 0, 1:
        for first, second in (SHORT, LONG), (LONG, SHORT):
            found = kill_beyond(0, has_vectors, first, first, second, second)
            rig.expect(found == 0 or found >= SHORT, f"the file has {found} bytes of a killed append of {first}")
            for good in first, 3 * MIB:
                found = kill_beyond(good, has_vectors, first, good, second, second)
                rig.expect(found == good, f"the file has {found} bytes of a finished append of {good}")
