"""A mount with deferred closes builds two outputs and stalls. Another reads the first, and edits the source of the second. `make` builds that again."""
import os
import subprocess
import threading


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    editor, builder = rig.mount("editor"), rig.mount("builder", "--async-close", env=held)
    (builder / "Makefile").write_text("all: first.out second.out\n%.out: %.in\n\tcp $< $@\n")
    for name in "first.out", "second.out":
        (builder / name).write_text("0"), os.utime(builder / name, (1, 1))
    (builder / "first.in").write_text("1"), (builder / "second.in").write_text("1")
    os.fsync(os.open(builder, os.O_RDONLY))
    may_store.clear()
    subprocess.run(["make", "-rsC", builder], check=True)
    rig.pause("builder")
    rig.expect((editor / "first.out").read_text() == "1", "another mount does not see the build")
    (editor / "second.in").write_text("2")
    may_store.set()
    rig.resume("builder")
    os.fsync(os.open(builder, os.O_RDONLY))
    subprocess.run(["make", "-rsC", builder], check=True)
    rig.expect((editor / "second.out").read_text() == "2", "make leaves version 1 in the output of version 2")
