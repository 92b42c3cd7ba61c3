"""Makes each call both through the preloaded library and past it. The tests' scripts follow this text."""

import ctypes
import os
import resource
import subprocess

PRELOADED = ctypes.CDLL(None, use_errno=True)
REAL = ctypes.CDLL("libc.so.6", use_errno=True)
HERE, NO_FOLLOW, EMPTY_PATH = -100, 0x100, 0x1000


def outcomes(library, path, at=HERE):
    def outcome(name, *arguments):
        out = ctypes.create_string_buffer(256)
        ctypes.set_errno(0)
        result = getattr(library, name)(*(out if it is ... else it for it in arguments))
        if name == "openat" and result >= 0:
            result = os.close(result)
        # The real `statx` adds the mount's id unasked.
        return name, result, ctypes.get_errno(), out.raw[4:144] if name == "statx" else out.raw

    def resolved(out):
        library.realpath.restype = ctypes.c_char_p
        return library.realpath(path, out) or ctypes.get_errno()

    path = os.fsencode(path)
    return [
        *(outcome("fstatat", at, path, ..., flags) for flags in (0, NO_FOLLOW, EMPTY_PATH, 1)),
        *(outcome("statx", at, path, flags, 0xFFF, ...) for flags in (0, NO_FOLLOW)),
        *(outcome("faccessat", at, path, mode, 0) for mode in (os.F_OK, os.R_OK, os.X_OK, 8)),
        *(outcome("openat", at, path, flags) for flags in (os.O_NONBLOCK, os.O_DIRECTORY)),
        outcome("readlinkat", at, path, ..., 200),
        *(resolved(out) for out in (None, ctypes.create_string_buffer(4096))),
    ]


def compare(path, at=HERE):
    """The library goes first, so that the real calls cannot have refreshed anything for it."""
    for _ in range(2):
        for ours, real in zip(outcomes(PRELOADED, path, at), outcomes(REAL, path, at), strict=True):
            assert ours == real, (path, at, ours, real)


def is_answered(path):
    """Whether `stat` comes to make no request, for each of which its thread would sleep."""
    for _ in range(5):
        before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        for _ in range(100):
            os.path.lexists(path)
        if resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw == before:
            return True
    return False


def shell(script):
    subprocess.run(["bash", "-ec", script], check=True)


def table_path():
    with open("/proc/self/maps") as maps:
        return next(line.split()[5] for line in maps if "/tarn-table-" in line)


def table_has(name):
    """A table keeps each eight bytes of a name as a number."""
    with open(table_path(), "rb") as table:
        return name.encode()[:8][::-1] in table.read(2 << 20)
