"""`make` says for ever that there is nothing to do, if a stalled mount had removed a link and made another of that name, which leads to older times.

Only a rename waits until such a change is stored (journal/bugs/make-misses-old-times-put-in-place.md).
"""
import os
import subprocess
import threading


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    builder, linker = rig.mount("builder"), rig.mount("linker", env=held)
    for version in "12":
        (linker / version).write_text(version)
    os.symlink("1", linker / "in")
    (linker / "Makefile").write_text("out: in\n\tcp $< $@\n")
    may_store.clear()
    os.unlink(linker / "in"), os.symlink("2", linker / "in")
    rig.pause("linker")
    subprocess.run(["make", "-sC", builder], check=True)
    may_store.set()
    rig.resume("linker")
    (linker / "afterwards").write_text("")
    subprocess.run(["make", "-sC", builder], check=True)
    rig.expect((builder / "out").read_text() == "2", "make leaves version 1 in the output of version 2")
