"""A large append is torn if its program is killed, and had submitted it to Linux's AIO together with a large one of another length, to that file.

That takes a kill after as many bytes as the shorter has.
Cause: nothing shows which control block a piece belongs to, and so not how long its call is (journal/bugs/killed-batch-of-aio-appends-is-torn.md).
Fix: none is known that could not take back a finished append.
"""
import subprocess
import time

from aio_appends import WRITER

SIZE = 64 << 20


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").touch()
    writer = subprocess.Popen([rig.compile(WRITER), a / "f", *map(str, (0, SIZE, SIZE, 2 * SIZE, 2 * SIZE))])
    while (a / "f").stat().st_size <= SIZE and writer.poll() is None:
        time.sleep(0.001)
    writer.kill(), writer.wait()
    size = (b / "f").stat().st_size
    rig.expect(size in (0, SIZE, 3 * SIZE), f"the file has {size} bytes after appends of {SIZE} and {2 * SIZE}")
