"""A listing that the kernel keeps shows each lasting name once, whatever happens half-way, and is fresh when it is rewound."""
import ctypes
import os
import struct

import cached

NAMES = {f"{number:04}" for number in range(300)}
libc = ctypes.CDLL(None, use_errno=True)


def read_some(directory):
    buffer, names = ctypes.create_string_buffer(1024), []
    length, at = libc.getdents64(directory, buffer, len(buffer)), 0
    assert length >= 0, ctypes.get_errno()
    while at < length:
        names.append(ctypes.string_at(ctypes.addressof(buffer) + at + 19).decode())
        at += struct.unpack_from("H", buffer, at + 16)[0]
    return names


def read_rest(directory):
    return [name for names in iter(lambda: read_some(directory), []) for name in names]


def open_kept(rig, path):
    """A descriptor whose listing the kernel has. Only one at a time gets that, and a release comes in the background."""
    for _ in range(200):
        directory, before = os.open(path, os.O_RDONLY), cached.requests(rig, "a")["list"]
        read_rest(directory), os.lseek(directory, 0, os.SEEK_SET)
        if cached.requests(rig, "a")["list"] == before:
            return directory
        os.close(directory)
    raise AssertionError("the listing is never kept")


def run(rig):
    rig.start(latency="0-1")
    here, there = cached.mount(rig, "a"), rig.mount("b")
    for changer in here, there:
        path = here / f"by-{changer.name}"
        path.mkdir()
        [os.mknod(path / name) for name in NAMES]
        directory, before = open_kept(rig, path), os.stat(path)
        first = read_some(directory)
        removed = set(first) & NAMES
        [os.unlink(changer / path.name / name) for name in removed]
        # The kernel takes a new time for a sign of change.
        os.utime(changer / path.name, ns=(before.st_atime_ns, before.st_mtime_ns))
        for _ in range(3):
            rig.expect(set(os.listdir(path)) == NAMES - removed, f"{path.name}: another descriptor's listing is old")
        rig.expect(sorted(first + read_rest(directory)) == [".", "..", *sorted(NAMES)], f"{path.name}: names are missed or repeated")
        os.lseek(directory, 0, os.SEEK_SET)
        rig.expect(set(read_rest(directory)) == NAMES - removed | {".", ".."}, f"{path.name}: a rewound listing is old")
        os.close(directory)
        os.close(open_kept(rig, path))
        os.mknod(changer / path.name / "new")
        rig.expect("new" in os.listdir(path), f"{path.name}: the next listing is old")
