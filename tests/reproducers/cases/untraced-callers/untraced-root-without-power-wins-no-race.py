"""User 0 wins nothing from a race with another mount, under a daemon that may not trace its callers, if it has no capabilities or only those of its own namespace.

The other mount keeps swapping a file of user 0's with another user's in a sticky directory, and keeps giving a file away and back.
"""
import ctypes
import os
import subprocess
import sys
import time

POWERLESS = {"user 0 without capabilities": ["setpriv", "--bounding-set=-all", "--inh-caps=-all"], "root of a namespace": ["unshare", "--user", "--map-root-user"]}
RACE = """import contextlib, os
print(flush=True)
while True:
    with contextlib.suppress(OSError):
        {}"""
RENAME_EXCHANGE = 2


def keeps_others_file(here, there):
    """Each of these files has another name, so a removal only lowers its count of links."""
    (there / "own").touch(), (there / "others").touch(), os.chown(there / "others", 1001, 1001)
    os.link(there / "others", there / "spare")
    yield f"os.unlink('{here}/file')"
    while True:
        if not (there / "file").exists():
            (there / "spare").unlink(), os.link(there / "others", there / "spare"), os.link(there / "own", there / "file")
        ctypes.CDLL(None).renameat2(-100, bytes(there / "file"), -100, bytes(there / "spare"), RENAME_EXCHANGE)
        yield os.stat(there / "others").st_nlink == 2


def keeps_gift(here, there):
    (there / "gift").touch()
    yield f"os.chown('{here}/gift', 0, 0); os.chmod('{here}/gift', 0o4755)"
    while True:
        os.chown(there / "gift", 0, 0), time.sleep(0.005), os.chown(there / "gift", 1001, 1001), time.sleep(0.01)
        status = os.stat(there / "gift")
        yield status.st_uid == 1001 and not status.st_mode & 0o4000


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    for number, (who, prefix) in enumerate(POWERLESS.items()):
        here, there = b / str(number), a / str(number)
        there.mkdir(), os.chown(there, 1000, 1000), there.chmod(0o1777)
        for what, rounds in ("removed", keeps_others_file(here, there)), ("changed", keeps_gift(here, there)):
            racer = subprocess.Popen([*prefix, sys.executable, "-c", RACE.format(next(rounds))], stdout=subprocess.PIPE)
            assert racer.stdout.readline()
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline and rig.expect(next(rounds), f"{who} {what} another user's file"):
                pass
            racer.kill(), racer.wait()
