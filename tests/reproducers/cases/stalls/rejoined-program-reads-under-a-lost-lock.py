"""After a rejoin, a program that has lost its shared lock does not read the next holder's half-done work, even if it opens the file again.

Nor does the child in `flock -s file cat file`.
"""
import fcntl
import os
import time

FLAGS = ["--rejoin"]


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", *FLAGS)
    (b / "file").write_text("old old")
    reader, writer = os.open(a / "file", os.O_RDONLY), os.open(b / "file", os.O_WRONLY)
    fcntl.flock(reader, fcntl.LOCK_SH)
    rig.pause("a")
    fcntl.flock(writer, fcntl.LOCK_EX)
    os.write(writer, b"new"), os.fsync(writer)
    rig.resume("a")
    os.listdir(a), time.sleep(1)
    if FLAGS:
        rig.tarn("rejoin", a, check=True)
    try:
        shown = (a / "file").read_text()
    except OSError:
        return
    rig.expect(shown == "old old", f"the holder of a shared lock read {shown!r}, while another mount held it exclusively")
