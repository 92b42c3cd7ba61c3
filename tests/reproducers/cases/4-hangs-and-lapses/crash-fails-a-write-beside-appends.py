"""A close fails with EIO on a healthy mount, and its writes are lost, because the steward was killed while they were uncommitted.

Another mount has appended in their way. Nobody has read that line, so it could move.
Cause: the steward's own mount might have read it, and died before saying so (journal/bugs/handover-fails-a-write-beside-appends.md).
"""
import os


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"")
    job = os.open(a / "log", os.O_WRONLY)
    os.write(job, b"the job's whole output\n")
    with open(b / "log", "ab") as log:
        log.write(b"a note\n")
    rig.kill("steward")
    try:
        os.close(job)
    except OSError as error:
        rig.expect(False, f"after the steward's crash, the close gave {error}")
