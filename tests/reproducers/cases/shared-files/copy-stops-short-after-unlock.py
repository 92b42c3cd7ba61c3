"""Once another mount has appended to a file and given up its lock, copy_file_range copies those bytes, through a descriptor that was already
open.
"""
import fcntl
import os


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    for how in "fsync", "unlock":
        writer = os.open(a / how, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.fsync(writer)
        source, target = os.open(b / how, os.O_RDONLY), os.open(b / f"{how}.copy", os.O_WRONLY | os.O_CREAT)
        short = 0
        for offset in range(0, 2000, 100):
            fcntl.flock(writer, fcntl.LOCK_EX), os.write(writer, b"x" * 100)
            if how == "fsync":
                os.fsync(writer)
            fcntl.flock(writer, fcntl.LOCK_UN)
            short += os.copy_file_range(source, target, 100, offset, offset) != 100
            assert os.pread(source, 100, offset) == b"x" * 100, "read does not show the commit"
        assert not short or how != "fsync", "the control failed"
        rig.expect(not short, f"{short} of 20 copies stopped before committed bytes")
