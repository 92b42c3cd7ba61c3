"""A write keeps its place before other mounts' later appends, and its close succeeds, whichever mount has stalled or died since, and whoever has read them."""
import os
import time

from lost_tokens import stalled, succeeds

OUTPUT, NOTE = b"the job's whole output\n", b"a note\n"


def run(rig):
    rig.start(latency="5")
    first, a, b, c = (rig.mount(name) for name in ("first", "a", "b", "c"))

    def write_before_notes(path):
        path.write_bytes(b"")
        job = os.open(path, os.O_WRONLY)
        os.write(job, OUTPUT)
        for appender in a, b:
            with open(appender / path.name, "ab") as file:
                file.write(NOTE)
        return job

    def check(name, job):
        rig.expect(succeeds(os.close, job), f"{name}: the close failed")
        rig.expect((found := (a / name).read_bytes()) == OUTPUT + 2 * NOTE, f"{name}: the log is {found}")

    # The writer is the steward's own mount, and is replaced and suspended.
    jobs = {name: write_before_notes(first / name) for name in ("unread", "read")}
    with stalled(rig, "first"):
        (a / "meanwhile").write_bytes(b"x")
        rig.expect((b / "read").read_bytes() == OUTPUT + 2 * NOTE, "the write was not saved with the notes behind it")
        time.sleep(2)
    for name, job in jobs.items():
        check(name, job)

    job = write_before_notes(c / "appender")
    (b / "appender").stat()
    rig.kill("b")
    check("appender", job)
