"""A program that ends with an `fcntl` lock on each of 8,000 files costs its daemon about as much as it did to take them."""
from crowds import await_within, hold_files, processor_seconds

TIMEOUT = 400


def run(rig):
    [locker] = hold_files(rig, 1, 8000, "fcntl.lockf(file, fcntl.LOCK_EX)")
    locker.kill()
    await_within(rig, 4 * processor_seconds(rig.pids["a"]) + 2, lambda: locker.poll() is not None, "the exit")
