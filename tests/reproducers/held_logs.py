"""Mounts whose changes can be kept from the store, so that a stall need not come within a moment of them."""
import contextlib
import os
import threading


class HeldLog:
    """Mounts that are given `env` cannot reach their lanes between `hold` and `release`."""

    def __init__(self, rig):
        self.rig, self.may_store = rig, threading.Event()
        self.may_store.set()
        self.env = rig.proxy(lambda method, path, headers, forward: forward() if self.may_store.is_set() or "/log/" not in path else None)

    def hold(self):
        self.may_store.clear()

    def release(self):
        self.may_store.set()

    @contextlib.contextmanager
    def stall(self, *mounts):
        """Pauses the mounts, with all that they have done since `hold` unstored."""
        for mount in mounts:
            self.rig.pause(mount.name)
        try:
            yield
        finally:
            self.release()
            for mount in mounts:
                self.rig.resume(mount.name)


def sync(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def carries_on(mount):
    """Whether the mount can still save a file."""
    try:
        (mount / f"{mount.name}.afterwards").write_text("work")
        return True
    except OSError:
        return False


def expect_loud_lapse(rig, mount):
    rig.expect(not carries_on(mount), f"{mount.name} writes on, though a change that it had returned or shown is lost")
    rig.expect("this mount has lapsed" in rig.log(mount.name), f"{mount.name} does not say that it has lapsed")
