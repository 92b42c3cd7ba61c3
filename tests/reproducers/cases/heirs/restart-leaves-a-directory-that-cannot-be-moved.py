"""A daemon with `--restart` is killed just as it ends a directory's rename, which gives EIO and has taken effect, as it may.
That directory can still be moved to another parent, with no ESTALE.

It is a race, and is tried for up to a minute.
CONTROL=1 kills the daemon between renames.
"""
import contextlib
import errno
import itertools
import os
import random
import threading
import time

from lost_extensions import kill_daemon


def run(rig):
    rig.start(latency="5")
    rig.mount("b")
    point, names = rig.mount("a", "--restart"), itertools.count(1)

    def move():
        (source,) = *(top / "p").iterdir(), *(top / "q").iterdir()
        source.rename(top / ("q" if source.parent.name == "p" else "p") / str(next(names)))

    end = time.monotonic() + 60
    while time.monotonic() < end and not rig.findings:
        top = point / str(next(names))
        (top / "p/0").mkdir(parents=True), (top / "q").mkdir()
        (killer := threading.Timer(random.uniform(0.03, 0.06), kill_daemon, [rig])).start()
        with contextlib.suppress(OSError):
            while killer.is_alive() and not os.environ.get("CONTROL"):
                move()
        killer.join(), rig.await_heir("a")
        os.stat(top)
        time.sleep(0.1)
        try:
            move()
        except OSError:
            time.sleep(2)
            try:
                move()
            except OSError as error:
                rig.expect(error.errno != errno.ESTALE, "two seconds after the restart, a directory's rename still gives ESTALE")
