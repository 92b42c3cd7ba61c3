"""`make` must see an edit that a mount with deferred closes made just after a build, though that mount then stalls, and an idle one stalls too."""
import os
import subprocess
import threading
import time

IDLE_MOUNT_STALLS = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    steward, editor, idle = rig.mount("steward"), rig.mount("editor", "--async-close", env=held), rig.mount("idle")
    (editor / "Makefile").write_text("out: in\n\tcp $< $@\n"), (editor / "in").write_text("1")
    os.fsync(os.open(editor, os.O_RDONLY))
    (idle / "Makefile").read_text()
    may_store.clear()
    subprocess.run(["make", "-rsC", editor], check=True)
    time.sleep(0.05)
    (editor / "in").write_text("2")
    rig.pause("editor")
    if IDLE_MOUNT_STALLS:
        rig.pause("idle")
    # These wait until the stalled mounts are suspended.
    os.chmod(steward / "Makefile", 0o600), os.stat(steward / "in")
    may_store.set()
    rig.resume("editor"), rig.resume("idle")
    os.fsync(os.open(editor, os.O_RDONLY))
    subprocess.run(["make", "-rsC", editor], check=True)
    rig.expect((steward / "out").read_text() == "2", "make leaves version 1 in the output of version 2")
