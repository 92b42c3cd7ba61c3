"""A write destroys nothing that another mount appends after it, even if its mount could not look at the file, and the file has been truncated since it last did.

The writer is cut off, and has never fetched that part of the index. With no truncation, such a write replaces the older appends beneath it.
"""
import os
import subprocess
import sys

FRAGMENTS, OFFSET = 20_000, 30_000
RECORD = b"r" * (OFFSET + 100)
JOB = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
os.pwrite(file, b"x", 0)  # This marks the file, so that the next write need not wait.
print(flush=True), input()
os.pwrite(file, b"new", int(sys.argv[2]))
print(flush=True), input()
os.close(file)
"""


def run(rig):
    def step():
        for job in jobs:
            job.stdin.write(b"\n")
        return [job.stdout.readline() for job in jobs]

    rig.start("--keep", "off", latency="5")
    b = rig.mount("b")
    for name in "before", "truncated", "between", "control", "after":
        rig.fragment(b / name, FRAGMENTS)
        with open(b / name, "ab") as log:
            log.write(b"old record")
        # These keep its extents far from whatever else a mount fetches of the index.
        for number in range(30):
            os.setxattr(b / name, f"user.{number}", os.urandom(30_000))
    size = (b / "control").stat().st_size
    rig.tarn("gc", rig.url, check=True)
    a = rig.mount("a")
    jobs = [subprocess.Popen([sys.executable, "-c", JOB, a / name, str(offset)], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for name, offset in (("truncated", OFFSET), ("control", size - 10))]
    [job.stdout.readline() for job in jobs]
    rig.cut("a")
    rig.control(down=True)  # Or its lease would run out while it waits for the tokens.
    assert all(step()), "a write failed"
    rig.control(down=False)
    (b / "truncated").write_bytes(b"")
    with open(b / "truncated", "ab") as log:
        log.write(RECORD)
    rig.heal("a")
    step()
    rig.expect(RECORD in (b / "truncated").read_bytes(), "the write replaced part of a record that was appended after it")
    rig.expect((b / "control").read_bytes().endswith(b"new record"), "a write over an older record was lost")
