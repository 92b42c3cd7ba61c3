"""Appended bytes that a read has shown keep their offset, whatever happens between that read and an earlier write's commit.

One mount stages a write at the end of a log. A second appends a record there, and a third reads it. Then the file is truncated to the size
that it has, or the reader turns out to have been cut off, so that its word of the read never arrives. Neither is the control.
"""
import os
import subprocess
import sys

START, RECORD = b"start\n", b"record\n"
# A process of its own, since each `exec` of a child of this one would close a duplicate, and so commit.
WRITER = f"import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'earlier', {len(START)}); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    a, b, c = rig.mount("a"), rig.mount("b"), rig.mount("c")
    for name in "control", "truncated", "cut off":
        (a / name).write_bytes(START)
        writer = subprocess.Popen([sys.executable, "-c", WRITER, a / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        writer.stdout.readline()
        with open(b / name, "ab") as log:
            log.write(RECORD)
        reader = os.open(c / name, os.O_RDONLY | os.O_DIRECT)
        # This takes the leases that the next read needs, and shows nothing that was appended.
        os.pread(reader, len(START), 0)
        if name == "cut off":
            rig.cut("c", store=False)
        shown = os.pread(reader, len(RECORD), len(START))
        if name == "truncated":
            os.truncate(b / name, len(START + RECORD))
        writer.communicate()
        log = (b / name).read_bytes()
        rig.expect(shown != RECORD or log.startswith(START + RECORD), f"{name}: {shown} was read at {len(START)}, and the log is now {log}")
        rig.heal("c")
        os.close(reader)
