"""A close on the steward's mount fails with EIO if it stalls together with a bystander while others append in its way. Nobody has read the records.

It succeeds if the steward stalls alone (journal/bugs/crash-fails-a-write-beside-appends.md).
"""
import os
import time


def run(rig):
    rig.start()
    steward, a, b, bystander = (rig.mount(name) for name in ("steward", "a", "b", "bystander"))
    (bystander / "unrelated").write_text("work")
    (steward / "log").write_bytes(b"head\n")
    job = os.open(steward / "log", os.O_WRONLY)
    os.pwrite(job, b"the job's whole output\n", 5)
    time.sleep(0.07)
    rig.pause("steward"), rig.pause("bystander")
    for appender in a, b:
        with open(appender / "log", "ab") as log:
            log.write(b"a note\n")
    time.sleep(2)
    rig.resume("steward"), rig.resume("bystander")
    try:
        os.close(job)
    except OSError as error:
        rig.expect(False, f"after the stall, the close gave {error}")
