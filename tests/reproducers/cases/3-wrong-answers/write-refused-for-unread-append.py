"""A write that another mount's later append is in the way of fails its close after a change of steward, although nobody has read that append.

Cause: word of a read may have been lost with a link, so the append may not move (crates/coordination/src/mount/shown.rs). The append is kept.
"""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    _, a, b = rig.mount("steward"), rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"start\n")
    umount = subprocess.Popen(["sh", "-c", 'read _; exec "$0" umount "$1"', rig.binary, rig.home / "steward"], stdin=subprocess.PIPE, env=rig.env)
    writer = os.open(a / "log", os.O_WRONLY)
    os.pwrite(writer, b"earlier\n", 6)
    umount.communicate(b"\n")
    with open(b / "log", "ab") as log:
        log.write(b"record\n")
    try:
        os.close(writer)
    except OSError as error:
        rig.expect(False, f"the close failed with {error}")
