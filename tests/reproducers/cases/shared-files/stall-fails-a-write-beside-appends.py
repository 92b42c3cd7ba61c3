"""A write keeps its place, and the unread appends in its way go behind it, whichever mount has stalled or died before its commit.

Two mounts append, so that neither has kept the file's lease. A record that has been read stays where it is, and the close fails.
"""
import os
import time

OUTPUT = b"the job's whole output\n"


def race(rig, log, writer, appenders, fault):
    """Returns whether the writer's close succeeded."""
    (writer / log).write_bytes(b"")
    job = os.open(writer / log, os.O_WRONLY)
    os.write(job, OUTPUT)
    for appender in appenders:
        with open(appender / log, "ab") as file:
            file.write(b"a note\n")
    fault()
    try:
        os.close(job)
    except OSError:
        return False
    return True


def run(rig):
    rig.start(latency="5")
    first, a, b, c = (rig.mount(name) for name in ("first", "a", "b", "c"))
    notes = b"a note\n" * 2

    # The writer is the steward's own mount, and is replaced and suspended.
    def stall():
        rig.pause("first")
        (a / "meanwhile").write_bytes(b"x")
        (b / "read").read_bytes()
        time.sleep(2)
        rig.resume("first")

    def stall_beside_another():
        rig.expect(not race(rig, "read", first, (a, b), stall), "a close succeeded, though the record in its way had been read")
        rig.expect((c / "read").read_bytes() == notes, "a record that had been read has moved")

    rig.expect(race(rig, "unread", first, (a, b), stall_beside_another), "after the steward's stall, its own mount's close failed")
    rig.expect((c / "unread").read_bytes() == OUTPUT + notes, "the steward's own write and the notes are not both there")

    def kill():
        (b / "appender").stat()
        rig.kill("b")

    rig.expect(race(rig, "appender", c, (a, b), kill), "after an appender's crash, the close failed")
    rig.expect((a / "appender").read_bytes() == OUTPUT + notes, "the write and the dead mount's note are not both there")
