"""While an open file's overwritten packs are deleted, it keeps every byte, and none is committed early."""
import os
import random
import time


def run(rig):
    rig.start("--keep", "off", latency="1-3")
    a = rig.mount("a", "--cache-size", "50MB")
    (a / "scratch").touch()
    generator, wanted = random.Random(1), bytearray(24 << 20)
    writes = [(0, generator.randbytes(24 << 20))]
    writes += [((4 << 20) + number % 14 * 1_000_003, generator.randbytes(1_100_000)) for number in range(100)]
    for offset, data in writes:
        wanted[offset:offset + len(data)] = data
    (written, tell_written), (may_sync, let_sync) = os.pipe(), os.pipe()
    if not (writer := os.fork()):  # To start a command would close a duplicate, which commits.
        try:
            file = os.open(a / "scratch", os.O_RDWR)
            for offset, data in writes:
                os.pwrite(file, data, offset)
            os.write(tell_written, b"y")
            os.read(may_sync, 1)
            os.fsync(file)
            os._exit(0)
        finally:
            os._exit(1)
    os.close(tell_written)
    assert os.read(written, 1)
    for _ in range(2):
        time.sleep(2)
        rig.tarn("gc", rig.url, check=True)
    rig.tarn("export", rig.url, rig.home / "early", check=True)
    rig.expect((rig.home / "early/scratch").stat().st_size == 0, "the file was committed early")
    os.write(let_sync, b"y")
    assert os.waitpid(writer, 0)[1] == 0
    rig.umount("a").check_returncode()
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("fsck", "--data", rig.url, check=True)
    rig.expect((rig.mount("b") / "scratch").read_bytes() == wanted, "the file has other bytes")
