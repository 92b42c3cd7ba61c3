"""A large append stays whole beside another mount's earlier write, though its own mount has written over its start before committing it."""
import contextlib
import os

MIB = 1 << 20
RECORD = b"head" + b"r" * (MIB + 100)


def contents(a, b, commits_first):
    a.write_bytes(b"")
    writer = os.open(b, os.O_WRONLY)
    os.pwrite(writer, b"early", MIB + 10)
    log, patcher = os.open(a, os.O_WRONLY | os.O_APPEND), os.open(a, os.O_WRONLY)
    assert os.write(log, RECORD) == len(RECORD)
    if commits_first:
        os.fsync(log)
    os.pwrite(patcher, b"HEAD", 0)
    os.close(log), os.close(patcher)
    with contextlib.suppress(OSError):
        os.close(writer)
    return a.read_bytes()


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    patched = b"HEAD" + RECORD[4:]
    assert patched in contents(a / "control", b / "control", commits_first=True)
    rig.expect(patched in contents(a / "log", b / "log", commits_first=False), "a closed append was split")
