"""A worker vanishes while it is overwriting a file, and another at once does the job again, in place. Half a minute later the whole file cannot replace another.

Kind: hang-or-lapse
Cause: a commit that does not empty the file keeps a suspended writer's mark, which becomes a loss when that writer is dropped (`unmark` in crates/fs/src/marking.rs).
A possible fix: have the mark say which bytes it stands for. Without that, any small write would let a rename publish the file without the first writer's.
"""
import os
import subprocess
import sys

WORKER = "import os, sys\nos.pwrite(os.open('next', os.O_WRONLY), b'ne', 0)\nprint(flush=True), sys.stdin.read()"


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    for name in "file", "next":
        (b / name).write_bytes(b"old")
    worker = subprocess.Popen([sys.executable, "-c", WORKER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert worker.stdout.readline()
    rig.cut("a"), rig.kill("a")
    os.pwrite(again := os.open(b / "next", os.O_WRONLY), b"new", 0), os.close(again)
    try:
        (b / "next").rename(b / "file")
    except OSError as error:
        rig.expect(False, f"the rename gave {error.strerror}")
