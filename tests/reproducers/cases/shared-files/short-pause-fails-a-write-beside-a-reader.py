"""A pause of the steward for under 2 s loses no write beside appends that nobody has read, even if a mount with read-only keys has joined the volume.

Such a mount polls only once the head has stood still for longer.
"""
import os
import time

START, EARLIER, RECORD = b"start\n", b"earlier", b"record\n"


def run(rig):
    rig.start("--read-only-keys", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    rig.mount("c", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    (a / "log").write_bytes(START)
    job = os.open(a / "log", os.O_WRONLY)
    os.pwrite(job, EARLIER, len(START))
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    # The other writer is paused too, so that it does not take over.
    rig.pause("a"), rig.pause("b")
    time.sleep(1.7)
    rig.resume("a"), rig.resume("b")
    try:
        os.close(job)
    except OSError as error:
        rig.expect(False, f"the close gave: {error.strerror}")
    log = (b / "log").read_bytes()
    rig.expect(log == START + EARLIER + RECORD, f"the log is {log}")
