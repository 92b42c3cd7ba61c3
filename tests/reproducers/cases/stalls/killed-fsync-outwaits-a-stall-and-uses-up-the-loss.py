"""An fsync that waits for a stalled mount ends when it is killed, and the next rename still publishes no empty file."""
import contextlib
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'new'); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("old"), (b / "next").touch()
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "next"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.pause("a")
    if not CONTROL:
        sync = subprocess.Popen(["sync", b / "next"])
        time.sleep(4)
        sync.kill()
        began = time.monotonic()
        sync.wait()
        took = time.monotonic() - began
        rig.expect(took < 15, f"the fsync outlived SIGKILL by {took:.0f} s")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found in ("old", "new"), f"the rename replaced a saved file with {found!r}")
