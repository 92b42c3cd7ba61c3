"""Another mount's earlier write cuts an append of over 1 MiB in two, if its own mount wrote over a few of its first bytes before the commit.

All closes succeed. Only the chunk that was written over becomes `Origin::Unsure` (`mix_with_appends` in `staged.rs`), so the later ones
are moved without it. The whole append could be marked. In the control it is committed before the write, and the other commit is refused.
"""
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
