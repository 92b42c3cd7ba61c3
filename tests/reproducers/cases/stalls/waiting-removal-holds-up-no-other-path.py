"""While `rm FILE` waits for a stalled mount, other paths through its directory do not, even after a third mount has removed a name there."""
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from held_logs import sync

STALL_SECONDS, BOUND_SECONDS = 27, 10
WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'unsaved'); print(flush=True); input()"


def await_place(process, function):
    while function not in Path(f"/proc/{process.pid}/stack").read_text():
        assert process.poll() is None, f"it did not wait in {function}"
        time.sleep(0.01)


def run(rig):
    rig.start(latency="5")
    a, stalled, b = rig.mount("a"), rig.mount("stalled"), rig.mount("b")
    (a / "project/src").mkdir(parents=True), (a / "project/removed").touch(), (a / "project/src/unrelated").write_text("work")
    writer = subprocess.Popen([sys.executable, "-c", WRITER, stalled / "project/output"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    sync(a / "project")
    for name in "removed", "output", "src/unrelated":
        os.stat(b / "project" / name)
    rig.pause("stalled")
    waker = threading.Timer(STALL_SECONDS, rig.resume, ["stalled"])
    waker.start()
    await_place(subprocess.Popen(["sync", b / "project/output"]), "fuse_fsync")
    await_place(subprocess.Popen(["unlink", b / "project/output"]), "vfs_unlink")
    (a / "project/removed").unlink()
    began = time.monotonic()
    try:
        outcome = (b / "project/src/unrelated").read_text()
    except OSError as error:
        outcome = error.strerror
    seconds = time.monotonic() - began
    waker.cancel(), rig.resume("stalled")
    rig.expect(outcome == "work" and seconds < BOUND_SECONDS, f"a read of another file gave \"{outcome}\" after {seconds:.0f} s")
