"""A user who stores to every other byte of many small mapped files, and keeps them open, makes the daemon hold little more than those files' bytes."""
import mmap
import os
import resource

FILES, SIZE = 1000, 16000


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a")
    resource.setrlimit(resource.RLIMIT_NOFILE, (4 * FILES, 4 * FILES))
    for index in range(FILES):
        (a / str(index)).write_bytes(b"." * SIZE)
    before, kept = rig.memory_mb("a"), []
    for index in range(FILES):
        file = os.open(a / str(index), os.O_RDWR)
        kept.append(mmap.mmap(file, 0))
        kept[-1][::2] = b"m" * (SIZE // 2)
        os.pread(file, SIZE, 0)  # This has the pages written back.
    grown = rig.memory_mb("a") - before
    print(grown)
    rig.expect(grown < 170, f"{FILES * SIZE >> 20} MiB of files take {grown:.0f} MiB of the daemon's memory")
