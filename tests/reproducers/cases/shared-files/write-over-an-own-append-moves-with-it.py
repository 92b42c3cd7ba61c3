"""A `pwrite` over its own mount's uncommitted append stays at its offset, even if another mount's earlier write is committed later.

That commit is refused, as it is in the control, which commits the append before the write.
"""
import contextlib
import os


def patched(a, b, name, syncs):
    (a / name).write_bytes(b"")
    other = os.open(b / name, os.O_WRONLY)
    os.pwrite(other, b"other", 10)
    log, header = os.open(a / name, os.O_WRONLY | os.O_APPEND), os.open(a / name, os.O_WRONLY)
    os.write(log, b"....and the record")
    if syncs:
        os.fsync(log)
    os.pwrite(header, b"HEAD", 0)
    os.close(header), os.close(log)
    with contextlib.suppress(OSError):
        os.close(other)
    return (a / name).read_bytes()


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    assert patched(a, b, "control", syncs=True).startswith(b"HEAD"), "the control failed"
    found = patched(a, b, "file", syncs=False)
    rig.expect(found.startswith(b"HEAD"), f"a write at offset 0 is at {found.index(b'HEAD')} after its close")
