"""During `tarn upgrade`, another mount's fsync returns without this kernel being told. So for 0.1 s `copy_file_range` reports the end of an open file before its synced bytes, and a copy comes out short.

Kind: wrong-answer
Needs: plain use (an upgrade of the reading mount)
Promise: 42, 46 and 155, and semantics.md, "a close, fsync or unlock returns only when every mount that has the file open for reading has told its kernel".
    The old end is excepted only for a mount that stalls for longer than that wait of a few seconds, and here nobody waits at all.
Cause: read, not traced. The heir joins the steward at once, but `Mount::serve` (fuse/src/mount.rs) begins to listen for alerts only after
    SUCCESSION_TIME. Until then `State::alert` (coordination/src/mount/alerts.rs) finds no listener, and each alert counts as heeded.
    Mappings showed no old bytes, since their pages have been taken away.
Fix: have an heir keep the alerts that come before its listener, and acknowledge them only once they are heeded.
Seen: 4 of 4 runs; the control held in 1 of 1.
"""
import os
import subprocess


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"x")
    command = "status" if os.environ.get("CONTROL") else "upgrade"
    upgrades = subprocess.Popen(["sh", "-ec", 'for n in 1 2 3 4 5 6; do sleep 0.7; "$@"; done', "-", rig.binary, command, b], env=rig.env, stdout=subprocess.DEVNULL)
    writer, source, target = os.open(a / "log", os.O_WRONLY), os.open(b / "log", os.O_RDONLY), os.open(b / "copy", os.O_WRONLY | os.O_CREAT)
    size, short = 1, 0
    while upgrades.poll() is None:
        size += os.pwrite(writer, b"x", size)
        os.fsync(writer)
        short += os.copy_file_range(source, target, 1, size - 1, size - 1) == 0
    assert upgrades.returncode == 0
    rig.expect(not short, f"after {short} of {size - 1} fsyncs, copy_file_range on the other mount said that the file ended before the synced byte")
