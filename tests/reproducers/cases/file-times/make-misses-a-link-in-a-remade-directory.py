"""`make` builds again if a mount removes a directory, makes it again, puts a link to older times in it, and stalls."""
import os
import shutil
import subprocess
import threading

STALLS = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    builder, linker = rig.mount("builder"), rig.mount("linker", env=held)
    for version in "12":
        (linker / version).write_text(version)
    (linker / "links").mkdir(), os.symlink("../1", linker / "links/in")
    (linker / "Makefile").write_text("out: links/in\n\tcp $< $@\n")
    may_store.clear()
    threading.Timer(3, may_store.set).start()
    shutil.rmtree(linker / "links"), (linker / "links").mkdir(), os.symlink("../2", linker / "links/in")
    if STALLS:
        rig.pause("linker")
    subprocess.run(["make", "-sC", builder], check=True)
    may_store.set()
    rig.resume("linker")
    (linker / "afterwards").write_text("")
    subprocess.run(["make", "-sC", builder], check=True)
    rig.expect((builder / "out").read_text() == "2", "make leaves version 1 in the output of version 2")
