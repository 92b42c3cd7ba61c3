"""A large append leaves all its bytes or none if its program is killed, even if that had submitted it to Linux's AIO behind a shorter one to the same file."""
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
