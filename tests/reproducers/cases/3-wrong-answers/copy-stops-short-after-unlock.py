"""copy_file_range reports the end of a file before bytes that another mount has committed, and that `read` already returns.

One mount appends under a lock and unlocks, which commits. Another, which has the file open, copies it and gets a short copy with
no error. There is no fault. That breaks semantics.md, "What the kernel does without asking". A close or an fsync in place of the unlock is the control.
Cause (suspected): the kernel cuts the request at its own size, and only a close or an fsync waits until other mounts have raised
that. An unlock, a rename and a log's own commit do not (crates/fuse/src/adapter/alerts.rs, crates/fs/src/locks.rs).
Fix: let every call that commits wait for the alert. io-uring-read-false-end has the same root.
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
