"""`make` builds again if a mount has removed a link and made another of that name, which leads to older times, though that mount then stalled."""
import os
import subprocess
import threading


def run(rig, link=lambda top, version: os.symlink(version, top / "in")):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    builder, linker = rig.mount("builder"), rig.mount("linker", env=held)
    for version in "12":
        (linker / version).write_text(version)
    link(linker, "1")
    (linker / "Makefile").write_text("out: in\n\tcp $< $@\n")
    may_store.clear()
    os.unlink(linker / "in"), link(linker, "2")
    rig.pause("linker")
    subprocess.run(["make", "-sC", builder], check=True)
    may_store.set()
    rig.resume("linker")
    (linker / "afterwards").write_text("")
    subprocess.run(["make", "-sC", builder], check=True)
    rig.expect((builder / "out").read_text() == "2", "make leaves version 1 in the output of version 2")
