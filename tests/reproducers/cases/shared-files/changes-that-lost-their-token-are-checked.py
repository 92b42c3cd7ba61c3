"""After a stall in which another mount has changed their file, appends go to its new end, and other changes are saved only if they replace nothing newer.

Otherwise that file alone fails, at its close and at its next fsync, and the other mount's bytes stay.
"""
import ctypes
import os

from lost_tokens import stalled, succeeds

OLD = b"0123456789"


def write(data, at):
    return os.O_RDWR, lambda file: os.pwrite(file, data, at)


def append(data):
    return os.O_RDWR | os.O_APPEND, lambda file: os.write(file, data)


def rewrite(data):
    return os.O_RDWR | os.O_TRUNC, lambda file: os.write(file, data)


def cut(size):
    return os.O_RDWR, lambda file: os.ftruncate(file, size)


def hole(at, length):
    return os.O_RDWR, lambda file: ctypes.CDLL(None).fallocate(file, 3, ctypes.c_long(at), ctypes.c_long(length))


# The stalled mount's change, the other's, whether the first is saved, and what the file then holds.
SCENES = {
    "uncontested write": (write(b"aa", 0), None, True, b"aa23456789"),
    "uncontested rewrite": (rewrite(b"aa"), None, True, b"aa"),
    "append, append": (append(b"aa"), append(b"bb"), True, OLD + b"bbaa"),
    "append, write at the end": (append(b"aa"), write(b"bb", 10), True, OLD + b"bbaa"),
    "append, rewrite": (append(b"aa"), rewrite(b"bb"), True, b"bbaa"),
    "write, write beside it": (write(b"aa", 0), write(b"bb", 2), True, b"aabb456789"),
    "write, append": (write(b"aa", 0), append(b"bb"), True, b"aa23456789bb"),
    "write, write over it": (write(b"aa", 0), write(b"bb", 1), False, b"0bb3456789"),
    "write, write of the old bytes": (write(b"aa", 0), write(b"01", 0), False, OLD),
    "write, hole over it": (write(b"aa", 0), hole(1, 2), False, b"0\0\x003456789"),
    "write at the end, append": (write(b"aa", 10), append(b"bb"), False, OLD + b"bb"),
    "write, truncation": (write(b"aa", 6), cut(4), False, b"0123"),
    "write, rewrite": (write(b"aa", 0), rewrite(b"bb"), False, b"bb"),
    "hole, write in it": (hole(0, 4), write(b"bb", 1), False, b"0bb3456789"),
    "truncation, write beyond it": (cut(4), write(b"bb", 6), False, b"012345bb89"),
    "truncation, append": (cut(4), append(b"bb"), False, OLD + b"bb"),
    "truncation, longer truncation": (cut(4), cut(20), False, OLD + bytes(10)),
    "rewrite, append": (rewrite(b"aa"), append(b"bb"), False, OLD + b"bb"),
    "rewrite, rewrite": (rewrite(b"aa"), rewrite(b"bb"), False, b"bb"),
}


def make(path, flags, change):
    file = os.open(path, flags)
    change(file)
    return file


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for name in SCENES:
        (b / name).write_bytes(OLD)
    # Appends come last, since they are committed unasked after a second.
    order = sorted(SCENES, key=lambda name: name.startswith("append"))
    files = {name: make(a / name, *SCENES[name][0]) for name in order}
    with stalled(rig, "a"):
        for name, (_, theirs, _, _) in SCENES.items():
            if theirs:
                os.close(make(b / name, *theirs))
    for name, (_, _, is_saved, expected) in SCENES.items():
        outcomes = [succeeds(os.close, os.dup(files[name])), succeeds(os.fsync, files[name])]
        rig.expect(outcomes == [is_saved] * 2, f"{name}: the close and the fsync gave {outcomes}")
        succeeds(os.close, files[name])
        found = [(mount / name).read_bytes() for mount in (a, b)]
        rig.expect(found == [expected] * 2, f"{name}: the mounts read {found}")
        rig.expect(succeeds((a / name).write_bytes, b"again"), f"{name}: the file cannot be written again")
