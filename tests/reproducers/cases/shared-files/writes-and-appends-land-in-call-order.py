"""Writes, appends and truncations from several mounts land in the order of their calls, whatever the order of their closes, and none fails.

Each scene is played on the mounts and on the local disk. All that it sees on the way, and the file that it leaves, must be the same.
"""
import os

MIB = 1 << 20
START, EARLY, RECORD = b"start\n", b"early\n", b"a long record\n"


def append(path, record):
    with open(path, "ab", 0) as log:
        assert log.write(record) == len(record)


def write_before_a_record(writer, appender, truncates=False):
    job = os.open(writer, os.O_WRONLY)
    if truncates:
        os.ftruncate(job, 0), os.write(job, START)
    os.pwrite(job, EARLY, os.fstat(job).st_size)
    append(appender, RECORD)
    return job


def write_at_an_old_size(a, b, c, rounds, truncates):
    a.write_bytes(START)
    os.close(write_before_a_record(a, b))
    job = write_before_a_record(a, b, truncates)
    yield (size := c.stat().st_size)
    if truncates:
        os.pwrite(job, 4 * EARLY, len(START + EARLY))
    os.close(job)
    for _ in range(rounds - 1):
        os.close(write_before_a_record(a, b))
    with open(c, "r+b", 0) as log:
        os.pwrite(log.fileno(), b"XX", size)


def overwrite_records(a, b, c):
    a.write_bytes(START)
    late, reader = os.open(c, os.O_RDWR), os.open(c, os.O_RDWR)
    job = write_before_a_record(a, b)
    yield (size := os.fstat(late).st_size)
    os.close(job)
    yield c.read_bytes()
    for mark, file in enumerate([late, late, os.open(c, os.O_WRONLY), reader]):
        os.pwrite(file, b"X%d" % mark, size)
        yield os.pread(reader, 100, 0)
    os.fsync(reader)
    size = os.fstat(late).st_size
    append(b, RECORD)
    with open(a, "r+b") as log:
        log.write(b"header")
    os.pwrite(late, b"XX", size), os.close(late)


def empty_among_records(a, b, c, text, last):
    writer, log = os.open(b, os.O_WRONLY), os.open(b, os.O_WRONLY | os.O_APPEND)
    os.pwrite(writer, b"header\n", 0)
    append(a, b"old\n"), append(a, b"older\n")
    emptier = os.open(a, os.O_WRONLY | os.O_TRUNC)
    os.write(log, b"new\n")
    os.close(log), os.close(writer)
    append(b, last)
    os.pwrite(emptier, text, 0)
    yield os.fstat(emptier).st_size
    os.close(emptier)


def write_on_both_sides_of_a_large_record(a, b, c):
    first, last = os.open(c, os.O_WRONLY), os.open(b, os.O_WRONLY)
    os.pwrite(first, b"0123456789", 0)
    append(a, b"r" * (MIB + 10))
    os.pwrite(last, b"late", MIB + 10)
    yield os.close(first), os.close(last)


def patch_a_large_record(a, b, c, patched, commits_first):
    writer = os.open(b, os.O_WRONLY)
    os.pwrite(writer, b"early", MIB + 10)
    log, patcher = os.open(a, os.O_WRONLY | os.O_APPEND), os.open(a, os.O_WRONLY)
    yield os.write(log, b"r" * 2 * MIB)
    if commits_first:
        os.fsync(log)
    os.pwrite(patcher, b"H" * patched, MIB + 15)
    os.close(log), os.close(patcher), os.close(writer)


def append_behind_a_truncation(a, b, c, reads):
    writer, log = os.open(b, os.O_WRONLY), os.open(a, os.O_RDWR | os.O_APPEND)
    os.pwrite(writer, b"header\n", 0)
    os.ftruncate(log, 2), os.write(log, RECORD)
    yield reads and os.pread(log, 100, 0)
    os.close(log), os.close(writer)


def append_behind_a_preallocation(a, b, c):
    with open(a, "a+b", 0) as log:
        log.write(RECORD)
        os.posix_fallocate(log.fileno(), 0, len(RECORD) + 1)
        yield os.pread(log.fileno(), 100, 0)
        append(b, b"other\n")


SCENES = [
    *((write_at_an_old_size, *it) for it in [(15, False), (16, False), (1, True)]),
    (overwrite_records,),
    *((empty_among_records, *it) for it in [(b"", b""), (b"", b"last\n"), (b"text\n", b"last\n")]),
    (write_on_both_sides_of_a_large_record,),
    *((patch_a_large_record, patched, commits_first) for patched in (4, MIB - 1, MIB) for commits_first in (False, True)),
    *((append_behind_a_truncation, reads) for reads in (False, True)),
    (append_behind_a_preallocation,),
]


def run(rig):
    rig.start(latency="5")
    mounts, disk = [rig.mount(name) for name in "abc"], rig.home / "disk"
    disk.mkdir()

    def play(roots, name, scene, details):
        paths = [root / name for root in roots]
        paths[0].write_bytes(b"")
        try:
            return [*scene(*paths, *details), *(path.read_bytes() for path in paths)]
        except OSError as error:
            return error

    for number, (scene, *details) in enumerate(SCENES):
        expected, found = (play(roots, str(number), scene, details) for roots in ([disk] * 3, mounts))
        rig.expect(found == expected, f"{scene.__name__}{details} gave {found!s:.150}, and on the disk {expected!s:.150}")
