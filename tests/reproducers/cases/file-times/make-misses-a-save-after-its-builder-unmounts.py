"""`make` ends up with a save whose mount stalled in its close, though another mount built meanwhile and has unmounted."""
import os
import subprocess
import threading


def make(where):
    subprocess.run(["make", "-sC", where], check=True)
    return (where / "out").read_text()


def run(rig):
    rig.start(latency="5")
    may_store, is_storing = threading.Event(), threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else is_storing.set())
    steward, builder, editor = rig.mount("steward"), rig.mount("builder"), rig.mount("editor", env=held)
    (editor / "in").write_text("old")
    source = os.open(editor / "in", os.O_WRONLY)
    os.write(source, b"new")
    may_store.clear()
    closing = threading.Thread(target=os.close, args=[source])
    closing.start()
    is_storing.wait()
    rig.pause("editor")
    read = (builder / "in").read_text()
    rig.expect(read == "new", "another mount read the old bytes, after the commit had been sent to its keeper")
    rig.umount("builder")
    (steward / "Makefile").write_text("out: in\n\tcp $< $@\n")
    (steward / "out").write_text(read)
    may_store.set()
    rig.resume("editor")
    closing.join()
    built = make(steward)
    rig.expect(built == "new", f"after a successful save of 'new', make leaves '{built}' in its output")
