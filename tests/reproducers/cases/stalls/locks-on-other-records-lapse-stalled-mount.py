"""A mount that stalls just after locking one record lapses if another locks over 32 other records of that file meanwhile.

No two of the locks overlap. Their traces are merged into one span, which covers the bytes between them (`merge` in `lock_traces.rs`).
Joining only the nearest would make that rarer. The control locks 20 records.
"""
import fcntl
import os


def carries_on(rig, other, records):
    name = f"table{records}"
    stalled = rig.mount(name)
    (stalled / name).write_text("rows")
    first, second = os.open(stalled / name, os.O_RDWR), os.open(other / name, os.O_RDWR)
    fcntl.lockf(first, fcntl.LOCK_EX, 1, 1000)
    rig.pause(name)
    for offset in 2000, *range(records - 1):
        fcntl.lockf(second, fcntl.LOCK_EX, 1, offset), fcntl.lockf(second, fcntl.LOCK_UN, 1, offset)
    rig.resume(name)
    try:
        (stalled / f"{name}.unrelated").write_text("work")
        return True
    except OSError:
        return False


def run(rig):
    rig.start(latency="5")
    other = rig.mount("other")
    assert carries_on(rig, other, 20), "the control lapsed"
    rig.expect(carries_on(rig, other, 40), "the mount lapsed, though nobody had locked its record")
