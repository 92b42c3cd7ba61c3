"""Having a mount with read-only keys poll beside stalled writers. It begins only once they have said that they have nothing to store."""
import contextlib
import threading
import time


class Outage:
    """Mounts that are given `env` cannot reach the store during `polling`. No request of theirs lands late."""

    def __init__(self, rig):
        self.rig, self.is_on = rig, threading.Event()
        self.env = rig.proxy(lambda method, path, headers, forward: None if self.is_on.is_set() else forward())

    @contextlib.contextmanager
    def polling(self):
        """Gives the mount "reader", which polls. The block is to pause the writers."""
        time.sleep(1.5)  # They store all that they have.
        self.is_on.set()
        yield self.rig.mount("reader", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
        time.sleep(1)
        self.is_on.clear()
