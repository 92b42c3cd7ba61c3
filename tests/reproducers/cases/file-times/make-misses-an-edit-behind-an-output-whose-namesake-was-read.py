"""A mount moves `build` aside, makes it again, saves an output there and stalls. Another reads the old output, and edits the source.
`make` must not then take the output for up to date.
"""
import subprocess
import threading

IS_READ = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    editor, builder = rig.mount("editor"), rig.mount("builder", env=held)
    output = builder / "build/out"
    (builder / "Makefile").write_text("build/out: in\n\tcp $< $@\n")
    (builder / "in").write_text("1")
    output.parent.mkdir(), output.write_text("0")
    may_store.clear()
    output.parent.rename(builder / "old")
    output.parent.mkdir()
    # The close waits for the store, so the file is saved by a thread.
    file = open(output, "w")
    file.write("1")
    closing = threading.Thread(target=file.close)
    closing.start()
    closing.join(0.3)
    rig.pause("builder")
    if IS_READ:
        (editor / "build/out").read_text()
    (editor / "in").write_text("2")
    may_store.set()
    rig.resume("builder")
    closing.join()
    subprocess.run(["make", "-rsC", editor], check=True)
    rig.expect((editor / "build/out").read_text() == "2", "make leaves version 1 in the output of version 2")
