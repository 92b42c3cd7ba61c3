"""If the steward's mount stalls together with a bystander while others append where it has an uncommitted write, that write's close fails, and the records stay."""
import os
import time

from lost_tokens import succeeds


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
    rig.expect(not succeeds(os.close, job), "the close succeeded, though its write had been overtaken")
    found = [(mount / "log").read_bytes() for mount in (steward, a)]
    rig.expect(found == [b"head\n" + 2 * b"a note\n"] * 2, f"the mounts read {found}")
    rig.expect(succeeds((steward / "other").write_bytes, b"x"), "the mount has lapsed")
