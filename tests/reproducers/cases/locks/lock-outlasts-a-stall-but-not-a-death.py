"""A stalled mount keeps its lock until its write lease ends. A killed daemon's is free well before that, even if it was the steward or alone."""
import fcntl
import os
import time

TIMEOUT = 150
LEASE = 30


def is_free(path):
    with open(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def is_freed_within(seconds, path):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if is_free(path):
            return True
        time.sleep(0.1)
    return False


def run(rig):
    rig.start(latency="5")
    points = {name: rig.mount(name) for name in ("steward", "killed", "paused", "cut", "other")}
    other, locks = points.pop("other"), {}
    for name, point in points.items():
        (point / name).write_text("")
        locks[name] = os.open(point / name, os.O_RDONLY)
        fcntl.flock(locks[name], fcntl.LOCK_EX)
    rig.pause("paused")
    rig.expect(not is_freed_within(6, other / "paused"), "a stalled mount lost its lock")
    rig.resume("paused")
    (points["paused"] / "later").write_text("it has not lapsed")
    os.close(locks["paused"])
    rig.expect(is_freed_within(10, other / "paused"), "a lock that was given up after a stall is still held")
    rig.umount("paused")

    for name in "killed", "steward":
        rig.kill(name)
        rig.expect(is_freed_within(LEASE / 2, other / name), f"the lock of the dead mount `{name}` was not freed")
        rig.expect(not is_free(other / "cut"), "a live mount lost its lock")

    rig.tarn("create", "s3://b/lone", check=True)
    lone = rig.mount("lone", url="s3://b/lone")
    locks["lone"] = os.open(lone / "lock", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(locks["lone"], fcntl.LOCK_EX)
    (lone / "stored").write_text("and the lock with it")
    rig.kill("lone")
    rig.expect(is_freed_within(LEASE / 2, rig.mount("lone", url="s3://b/lone") / "lock"), "a lock outlasted a new mount in its holder's place")

    witness = rig.mount("witness")
    rig.cut("cut")
    rig.expect(not is_freed_within(LEASE - 5, witness / "cut"), "a mount that was cut off lost its lock early")
    rig.expect(is_freed_within(LEASE, witness / "cut"), "the lock of a machine that has vanished is never freed")
