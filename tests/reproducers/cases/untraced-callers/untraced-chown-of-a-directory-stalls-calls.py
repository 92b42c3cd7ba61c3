"""Under a daemon that may not trace its callers, calls in a directory do not stall if another mount changes its mode while this one is changing its owner.

The reply to the `chown` needs a stamp even if another call has seen the new owner first (crates/mirror/src/mirror/stamps.rs).
"""
import os
import threading


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    is_over = threading.Event()

    def change_group():
        group = 0
        while not is_over.wait(0.001):
            group = 1 - group
            try:
                os.chown(a / "d", -1, group)
            except OSError:
                pass

    thread = threading.Thread(target=change_group)
    thread.start()
    rig.race_directory_chmod(a / "d", b / "d")
    is_over.set()
    thread.join()
