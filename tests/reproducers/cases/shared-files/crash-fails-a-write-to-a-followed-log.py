"""A close fails with EIO after the steward's crash, if another mount has appended in its way and some mount has been reading the file's appends.

Nobody has read the record that is in the way, so it could move.
Cause: the reader needed no further lease to read on, and word of that could have been lost (journal/bugs/crash-fails-a-write-beside-appends.md).
"""
import os


def run(rig):
    rig.start(latency="5")
    steward, a, b = rig.mount("steward"), rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"")
    job = os.open(a / "log", os.O_WRONLY)
    os.write(job, b"the job's whole output\n")
    (steward / "log").read_bytes()
    with open(b / "log", "ab") as log:
        log.write(b"a note\n")
    rig.kill("steward")
    try:
        os.close(job)
    except OSError as error:
        rig.expect(False, f"after the steward's crash, the close gave {error}")
