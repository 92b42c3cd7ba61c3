"""A program writes a file just after its mount has been cut off. Once that call has returned, no rename on another mount puts the file in place of a saved one without the write."""
import subprocess
import threading
import time

WRITER = "import os, sys; file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); print(flush=True), input(); os.write(file, b'new'); print(flush=True), input()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "existing").write_text("was")
    for name in "made", "existing":
        (a / "file").write_text("old")
        # A process of its own, or the rig's children would close copies of its descriptor.
        writer = subprocess.Popen(["python3", "-c", WRITER, a / name], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        writer.stdout.readline()
        time.sleep(1.5)
        rig.cut("a")
        healing = threading.Timer(10, rig.heal, ["a"])
        healing.start()
        writer.stdin.write(b"\n")
        assert writer.stdout.readline(), "the write failed"
        (b / name).rename(b / "file")
        published = (b / "file").read_text()
        rig.expect(published == "new", f"the rename of the {name} file published {published!r}")
        healing.join()
        writer.communicate(b"\n")
