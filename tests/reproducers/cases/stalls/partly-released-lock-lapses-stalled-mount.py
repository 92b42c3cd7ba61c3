"""A mount that stalls just after making a lock shared, or giving up one of two on a file, does not lapse if another takes what it gave up.

Such a call does not wait for the store. The controls wait until the change of locks is stored.
"""
import fcntl
import os
import time


def downgrade(first, second):
    fcntl.flock(first, fcntl.LOCK_EX)
    return lambda: fcntl.flock(first, fcntl.LOCK_SH), lambda: fcntl.flock(second, fcntl.LOCK_SH)


def record(first, second):
    fcntl.lockf(first, fcntl.LOCK_SH, 1, 0), fcntl.lockf(first, fcntl.LOCK_EX, 1, 5)
    return lambda: fcntl.lockf(first, fcntl.LOCK_UN, 1, 5), lambda: fcntl.lockf(second, fcntl.LOCK_EX, 1, 5)


def carries_on(rig, other, scene, is_stored):
    name = f"{scene.__name__}-{is_stored}"
    stalled = rig.mount(name)
    (stalled / name).write_text("rows")
    first = os.open(stalled / name, os.O_RDWR)
    give_up, take = scene(first, os.open(other / name, os.O_RDWR))
    time.sleep(1.5)
    give_up()
    if is_stored:
        (stalled / f"{name}.stamp").write_text("stored")
    rig.pause(name)
    take()
    rig.resume(name)
    try:
        (stalled / f"{name}.unrelated").write_text("work")
        return True
    except OSError:
        return False


def run(rig):
    rig.start(latency="5")
    other = rig.mount("other")
    for scene in downgrade, record:
        assert carries_on(rig, other, scene, is_stored=True), "the control lapsed"
        rig.expect(carries_on(rig, other, scene, is_stored=False), f"{scene.__name__}: the mount lapsed over a lock that it had given up")
