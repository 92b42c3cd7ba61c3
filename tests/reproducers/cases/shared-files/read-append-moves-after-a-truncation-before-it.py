"""A record that its own mount has read stays where it is, if it was appended behind an uncommitted `ftruncate`. The other mount's earlier write there is refused.

If nobody has read the record it makes way, and both closes succeed. And a read of a record that has its offset does not keep its own commit from moving another mount's.
"""
import contextlib
import os

RECORD = b"record\n"


def contents(a, b, name, reads):
    (a / name).write_bytes(b"")
    writer, log = os.open(b / name, os.O_WRONLY), os.open(a / name, os.O_RDWR | os.O_APPEND)
    os.pwrite(writer, b"header\n", 0)
    os.ftruncate(log, 2)
    os.write(log, RECORD)
    assert not reads or os.pread(log, 100, 0).index(RECORD) == 2
    os.close(log)
    with contextlib.suppress(OSError):
        os.close(writer)
    return (a / name).read_bytes()


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.expect(contents(a, b, "unread", reads=False) == b"header\n" + RECORD, "a record that nobody had read did not make way")
    rig.expect(contents(a, b, "read", reads=True).index(RECORD) == 2, "a record moved after it had been read")

    with open(a / "shared", "a+b", 0) as log:
        log.write(RECORD)
        os.posix_fallocate(log.fileno(), 0, len(RECORD) + 1)
        os.pread(log.fileno(), 100, 0)
        with open(b / "shared", "ab") as other:
            other.write(b"other\n")
    rig.expect((b / "shared").read_bytes() == RECORD + b"\0other\n", "two mounts' records were not both kept")
