"""Using names just before they change, so that the kernel has whatever it can keep of them."""
import ctypes
import os
import stat
import struct

libc = ctypes.CDLL(None, use_errno=True)


def look(path):
    """All that calls by name show of `path`, but for its times."""
    try:
        found = os.lstat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    if stat.S_ISDIR(found.st_mode):
        return found.st_mode, found.st_nlink, sorted(os.listdir(path))
    with open(path, "rb") as file:
        return found.st_mode, found.st_nlink, found.st_size, file.read()


def warm(*paths):
    for path in paths:
        look(path), os.path.lexists(path)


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
