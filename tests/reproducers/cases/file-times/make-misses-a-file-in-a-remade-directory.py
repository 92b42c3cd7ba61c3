"""`make` builds again if a mount removes a tree, makes it again, saves a new source in it, and stalls."""
import shutil
import subprocess
import threading

STALLS = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    builder, editor = rig.mount("builder"), rig.mount("editor", env=held)
    source = editor / "tree/inner/in"
    source.parent.mkdir(parents=True), source.write_text("1")
    (editor / "Makefile").write_text("out: tree/inner/in\n\tcp $< $@\n")
    may_store.clear()
    shutil.rmtree(editor / "tree"), source.parent.mkdir(parents=True)
    # The close waits for the store, so the file is saved by a thread.
    file = open(source, "w")
    file.write("2")
    closing = threading.Thread(target=file.close)
    closing.start()
    closing.join(0.3)
    if STALLS:
        rig.pause("editor")
    subprocess.run(["make", "-rsC", builder], check=True)
    may_store.set()
    rig.resume("editor")
    closing.join()
    subprocess.run(["make", "-rsC", builder], check=True)
    rig.expect((builder / "out").read_text() == "2", "make leaves version 1 in the output of version 2")
