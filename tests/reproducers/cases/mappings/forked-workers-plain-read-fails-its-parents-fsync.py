"""A forked worker calls `preadv` on another FUSE filesystem, into ordinary memory, and never touches the mapping that it has inherited. Its parent's `fsync` succeeds.

CONTROL=1 reads from the local disk.
"""
import mmap
import os
import signal

SIZE, ROUNDS = 1 << 20, 300


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a")
    rig.tarn("create", "s3://b/other", check=True)
    # Its daemon may not trace its callers, and so stands for another FUSE filesystem.
    b = rig.mount("b", url="s3://b/other", prefix=rig.without_tracing())
    source = (rig.home if os.environ.get("CONTROL") else b) / "source"
    source.write_bytes(os.urandom(SIZE))
    file = os.open(a / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, SIZE), os.fsync(file)
    pages = mmap.mmap(file, 0)
    assert pages[:] == bytes(SIZE)
    if not (worker := os.fork()):
        descriptor, buffer = os.open(source, os.O_RDONLY), bytearray(SIZE)
        while True:
            os.preadv(descriptor, [buffer], 0)
    failed = 0
    for number in range(ROUNDS):
        pages[:4] = number.to_bytes(4, "little")
        mmap.mmap(file, mmap.PAGESIZE).close()
        try:
            os.fsync(file)
        except OSError:
            failed += 1
    os.kill(worker, signal.SIGKILL)
    rig.expect(not failed, f"{failed} of {ROUNDS} fsyncs failed")
