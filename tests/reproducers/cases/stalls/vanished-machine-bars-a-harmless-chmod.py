"""After a machine has vanished, a grant of access to a file that it was only adding to succeeds, and so does a directory's rename. What would do harm gives EIO."""
import contextlib
import os
import subprocess
import time

WRITER = """
import os, sys
for name, offset in ("project/log", 5), ("secret", 5), ("secret", 0), ("next", 0):
    os.pwrite(os.open(name, os.O_WRONLY), b"newer", offset)
print(flush=True), sys.stdin.read()
"""


def works(call, *arguments):
    with contextlib.suppress(OSError):
        call(*arguments)
        return True
    return False


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "project").mkdir(), (b / "next").touch()
    for name in "project/log", "secret", "file":
        (b / name).write_text("saved"), (b / name).chmod(0o600)
    writer = subprocess.Popen(["python3", "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.cut("a"), rig.pause("a")
    rig.expect(not works((b / "next").rename, b / "file"), "a rename went on without a silent machine's writes")
    c = rig.mount("c")
    rig.expect(works((c / "project/log").chmod, 0o644), "the log's chmod failed")
    rig.expect(works(os.chown, c / "project/log", 5, 5), "the log's chown failed")
    rig.expect(not works((c / "secret").chmod, 0o644), "a chmod exposed bytes that had been overwritten")
    rig.expect(not works((c / "next").rename, c / "file"), "a rename replaced a saved file with an emptied one")
    rig.expect(works((c / "project").rename, c / "live"), "a directory was barred")
    subprocess.run(["sync", c / "secret"], check=False, capture_output=True)
    rig.expect(works((c / "secret").chmod, 0o644), "a loss that had been reported still barred its file")
