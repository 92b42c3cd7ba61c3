"""A write at an old size replaces no record that has moved there, though the file's count of moves has wrapped since, or a truncation made the move."""
import contextlib
import os

START, EARLY, RECORD = b"start\n", b"early\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]

    def stage_behind_a_record(truncates=False):
        job = os.open(a, os.O_WRONLY)
        if truncates:
            os.ftruncate(job, 0)
            os.write(job, START)
        os.pwrite(job, EARLY, os.fstat(job).st_size)
        with open(b, "ab") as log:
            log.write(RECORD)
        return job

    for moves, truncates in (15, False), (16, False), (1, True):
        a, b, c = (mount / f"log-{moves}" for mount in mounts)
        a.write_bytes(START)
        os.close(stage_behind_a_record())
        job = stage_behind_a_record(truncates)
        size = c.stat().st_size
        if truncates:
            os.pwrite(job, 4 * EARLY, len(START + EARLY))
        os.close(job)
        for _ in range(moves - 1):
            os.close(stage_behind_a_record())
        before = b.read_bytes()
        with contextlib.suppress(OSError), open(c, "r+b", 0) as log:
            os.pwrite(log.fileno(), b"XX", size)
        rig.expect(b.read_bytes() == before, f"after {moves} moves, the log begins {b.read_bytes()[:80]}")
