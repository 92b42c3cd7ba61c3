"""Once `chmod` has closed a directory to a user on one mount, no call of theirs on another adds a name to it or removes one.

A file's change time shows when it last gained or lost a name.
"""
import contextlib
import itertools
import os
import signal
import time


def bustle():
    for number in itertools.count():
        name = str(number)
        with contextlib.suppress(OSError):
            os.mknod(name), os.link(name, name + "-link"), os.rename(name + "-link", name + "-moved")
            os.unlink(name + "-moved"), os.unlink(name)


def late_changes(here, there, rounds):
    here.mkdir()
    if not (user := os.fork()):
        os.chdir(here), os.setgroups([]), os.setgid(1000), os.setuid(1000)
        bustle()
    count = 0
    for _ in range(rounds):
        there.chmod(0o777)
        time.sleep(0.005)
        there.chmod(0o755)
        closed_at = time.time_ns()
        time.sleep(0.005)
        paths = list(here.iterdir())
        count += any(path.stat().st_ctime_ns > closed_at for path in paths)
        for path in paths:
            path.unlink()
    os.kill(user, signal.SIGKILL)
    os.waitpid(user, 0)
    return count


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    assert late_changes(a / "control", a / "control", 100) == 0
    count = late_changes(a / "shared", b / "shared", 500)
    rig.expect(count == 0, f"a user changed a directory after it had been closed, {count} times in 500")
