"""A `rename` by a caller that the daemon cannot see never returns 0, even if another mount makes the very same rename meanwhile.

The kernel would find one file under both names, take them for hard links, and ask the daemon nothing. Readers must get no error from the cure.
"""
import contextlib
import errno
import os
import subprocess
import sys
import time

MOVER = """
import os, sys
os.chdir(sys.argv[1])
while True:
    os.rename("waiting", "taken"), os.rename("taken", "waiting")
"""


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a", prefix=rig.container())
    for name in "single", "linked":
        (b / name).mkdir()
        (b / name / "waiting").write_text("job")
        if name == "linked":
            os.link(b / name / "waiting", b / name / "link")
        mover = subprocess.Popen([sys.executable, "-c", MOVER, b / name])
        race(rig, a / name)
        assert mover.poll() is None
        mover.kill()


def race(rig, a):
    end = time.monotonic() + 8
    while time.monotonic() < end and not rig.findings:
        try:
            os.rename(a / "waiting", a / "taken")
            rig.expect(False, "the rename returned 0")
        except OSError as error:
            rig.expect(error.errno in (errno.EPERM, errno.ENOENT, errno.ESTALE), f"the rename gave: {error.strerror}")
        for name in "waiting", "taken":
            with contextlib.suppress(FileNotFoundError):
                rig.expect((a / name).read_text() == "job", "a reader got other bytes")
