"""A file has lost writes, and is then emptied, written afresh and synced through a daemon of f13bc70f. This release still gives `EIO` for its rename, and for its directory's.

Kind: broken-promise
Promise: docs/semantics.md says that the bar lasts until "the file is emptied and written afresh", and the changelog that the releases can share a volume.
Cause: only the top 12 bits of a version now end a loss, and f13bc70f counts its truncations in the bits below those.
Possible fix: count rewrites in the low part, which f13bc70f raises, and other truncations in the top.
"""
import os
import signal
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    if not CONTROL:
        rig.binary = os.environ["LAST_TARN"]
    last = rig.mount("last")
    (a / "out").mkdir(), (a / "out/next").write_text("old")
    writer = subprocess.Popen(["python3", "-c", "import os; os.write(os.open('out/next', os.O_WRONLY), b'new'); print(flush=True); os.read(0, 1)"],
                              cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    writer.communicate()
    with open(last / "out/next", "w") as file:
        file.write("afresh"), file.flush(), os.fsync(file)
    assert (b / "out/next").read_text() == "afresh"
    for old, new in ("out/next", "out/file"), ("out", "live"):
        try:
            (b / old).rename(b / new)
        except OSError as error:
            rig.expect(False, f"the rename of {old} failed: {error.strerror}")
