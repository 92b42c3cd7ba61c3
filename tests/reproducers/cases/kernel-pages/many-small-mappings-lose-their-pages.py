"""A hundred files of 1 MiB that are mapped for writing keep their pages, and need not be read again at every turn."""
import mmap
import os
import resource
import time

FILES, SIZE = 100, 1 << 20


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a")
    for index in range(FILES):
        (a / str(index)).write_bytes(b"." * SIZE)
    mappings = [mmap.mmap(os.open(a / str(index), os.O_RDWR), 0) for index in range(FILES)]

    def files_read():
        faults = lambda: resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
        count = 0
        for pages in mappings:
            before = faults()
            pages[::mmap.PAGESIZE]
            count += faults() > before
        time.sleep(0.3)
        return count

    files_read()
    # A busy machine may cost the mount its lease, and so its pages, now and then.
    rig.expect(any(files_read() < FILES // 2 for _ in range(10)), "most files were read again, ten times over")
