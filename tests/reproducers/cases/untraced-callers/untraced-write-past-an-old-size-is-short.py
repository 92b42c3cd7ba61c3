"""A large write that its daemon cannot inspect returns its full count, though it runs past the size that its kernel knew, into what another mount has written."""
import os

SIZE = 3 << 20


def run(rig):
    rig.start(latency="5")
    a, b = (rig.mount(name, prefix=rig.without_tracing()) for name in "ab")
    for name, flags, offset in ("O_WRONLY", os.O_WRONLY, 0), ("O_RDWR", os.O_RDWR, 0), ("beyond", os.O_RDWR, 100):
        (a / name).write_bytes(b"old")
        first, second = os.open(a / name, flags), os.open(b / name, flags)
        assert os.pwrite(first, b"a" * (SIZE + 200), 0) == SIZE + 200
        written = os.pwrite(second, b"b" * SIZE, offset)
        os.close(first), os.close(second)
        if rig.expect(written == SIZE, f"{name}: a write of {SIZE} bytes gave {written}"):
            rig.expect((a / name).read_bytes() == b"a" * offset + b"b" * SIZE + b"a" * (200 - offset), f"{name}: the file is wrong")
