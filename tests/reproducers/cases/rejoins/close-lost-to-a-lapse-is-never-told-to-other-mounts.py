"""A lone mount lapses with a commit unstored. Once it is back, no mount's rename replaces a saved file with the one that lacks it."""
import contextlib
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'new'); print(); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_text("old")
    writer = subprocess.Popen(["python3", "-uc", WRITER, a / "next"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    time.sleep(2)
    rig.cut("a")
    if not CONTROL:  # Writes that are still staged at the lapse are announced.
        writer.stdin.close()
    b = rig.mount("b")
    for _ in range(36):
        (b / "next").stat()
        time.sleep(1)
    rig.heal("a")
    time.sleep(5)
    writer.stdin.close()
    writer.wait()
    rig.tarn("rejoin", a, check=True)
    for mount in a, b:
        with contextlib.suppress(OSError):
            (mount / "next").rename(mount / "file")
        found = (mount / "file").read_text()
        rig.expect(found in ("old", "new"), f"the rename on {mount.name} replaced a saved file with {found!r}")
