"""Two mounts append records of odd sizes through synchronous descriptors that were switched to `O_APPEND`. `sendfile` never shows one in the other's place.

Their kernels take a larger size only under the file's lock, so the calls that ask for attributes while they hold it must still work.
"""
import fcntl
import os
from concurrent.futures import ThreadPoolExecutor

SIZES = [100, 5000, 9000, 30] * 20


def append(path, letter):
    file = os.open(path, os.O_WRONLY | os.O_SYNC)
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    for size in SIZES:
        assert os.write(file, letter * size) == size
        assert os.fstat(file).st_size <= os.lseek(file, 0, os.SEEK_END)
        os.setxattr(file, "user.last", letter)


def run(rig):
    rig.start(latency="5")
    logs = [rig.mount(name) / "log" for name in "ab"]
    logs[0].touch()
    readers, copy, seen = [os.open(log, os.O_RDONLY) for log in logs], os.memfd_create("copy"), set()
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(append, log, letter) for log, letter in zip(logs, (b"a", b"b"), strict=True)]
        while not all(writer.done() for writer in writers):
            for reader in readers:
                at = max(os.fstat(reader).st_size - 10_000, 0)
                os.lseek(copy, 0, os.SEEK_SET)
                seen.add((at, os.pread(copy, os.sendfile(copy, reader, at, 30_000), 0)))
        for writer in writers:
            writer.result()
    final = logs[0].read_bytes()
    rig.expect(final.count(b"a") == final.count(b"b") == sum(SIZES) == len(final) / 2, "the log does not have every record once")
    # Zeros beyond an old end are the kernel's: see `sendfile-zeros-in-last-page`.
    wrong = [at for at, sent in seen if any(byte not in (0, final[at + index]) for index, byte in enumerate(sent))]
    rig.expect(not wrong, f"sendfile showed the wrong record {len(wrong)} times")
