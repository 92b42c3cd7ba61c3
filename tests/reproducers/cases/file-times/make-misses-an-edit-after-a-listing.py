"""`make` sees an edit, if a mount with deferred closes builds, edits the source and stalls, and another lists the directory
or reads the old output.
"""
import os
import subprocess
import threading
import time

IS_LISTED = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    steward, editor = rig.mount("steward"), rig.mount("editor", "--async-close", env=held)
    (editor / "Makefile").write_text("out: in\n\tcp $< $@\n"), (editor / "in").write_text("1")
    os.fsync(os.open(editor, os.O_RDONLY))
    may_store.clear()
    subprocess.run(["make", "-rsC", editor], check=True)
    time.sleep(0.05)
    (editor / "in").write_text("2")
    rig.pause("editor")
    # These wait until the stalled mount is suspended.
    os.chmod(steward / "Makefile", 0o600), os.stat(steward / "in")
    if IS_LISTED:
        os.listdir(steward)
    may_store.set()
    rig.resume("editor")
    os.fsync(os.open(editor, os.O_RDONLY))
    subprocess.run(["make", "-rsC", editor], check=True)
    rig.expect((steward / "out").read_text() == "2", "make leaves version 1 in the output of version 2")
