"""An open log's appends are committed within seconds after `umount -l`, even by a daemon that may not trace its callers."""
import os
import time

from rig import sh


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.without_tracing())
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    sh("umount", "-l", a)
    os.write(log, b"line\n")
    time.sleep(5)
    rig.expect((b / "log").read_bytes() == b"line\n", "the append was not committed within 5 s")
