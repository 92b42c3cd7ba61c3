"""A program is killed in the last of the appends that it has submitted to Linux's AIO together. The earlier ones are kept, even one that stopped at a bad address."""
import subprocess
import time

from aio_appends import WRITER

MIB = 1 << 20


def run(rig):
    rig.start(latency="5")
    a, b, program, size = rig.mount("a"), rig.mount("b"), rig.compile(WRITER), 32 * MIB
    for has_vectors in 0, 1:
        for good in size, 3 * MIB:
            (a / "f").write_bytes(b"")
            writer = subprocess.Popen([program, a / "f", *map(str, (has_vectors, size, good, size, size))])
            while (a / "f").stat().st_size <= good and writer.poll() is None:
                time.sleep(0.001)
            writer.kill(), writer.wait()
            found = (b / "f").read_bytes()
            first, second = found.count(b"a"), found.count(b"b")
            rig.expect(first == good, f"the file has {first} bytes of a finished append of {good}")
            rig.expect(good < size or second in (0, size), f"the file has {second} bytes of a killed append of {size}")
