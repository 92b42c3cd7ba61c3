"""A descriptor is opened with `O_WRONLY` and `O_SYNC`, and then switched to `O_APPEND`. While it races another mount's appends, `sendfile` on its own mount
shows only what the file has.

Such a descriptor writes through the kernel's pages, which get the record where the kernel believes the file to end, before the daemon is asked.
"""
import fcntl
import os
import threading

RECORD = 8192


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    here = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    fcntl.fcntl(here, fcntl.F_SETFL, os.O_APPEND)
    there, reader = os.open(b / "log", os.O_WRONLY | os.O_APPEND | os.O_SYNC), os.open(a / "log", os.O_RDONLY)
    append = lambda file, letter: [os.write(file, letter * RECORD) for _ in range(200)]
    writers = [threading.Thread(target=append, args=it) for it in ((here, b"a"), (there, b"b"))]
    [writer.start() for writer in writers]
    copy, seen = os.memfd_create("copy"), set()
    while any(writer.is_alive() for writer in writers):
        at = max(os.fstat(reader).st_size // RECORD - 1, 0) * RECORD
        os.lseek(copy, 0, os.SEEK_SET)
        count = os.sendfile(copy, reader, at, 3 * RECORD)
        seen |= {(at + start, os.pread(copy, 1, start)) for start in range(0, count, 4096)}
    wrong = [at for at, byte in seen if os.pread(reader, 1, at) != byte]
    rig.expect(not wrong, f"sendfile showed {len(wrong)} pages that the file never had")
