"""A busy volume that crashes with more in its lanes than one part of a checkpoint, and whose points must each be one moment."""
import errno
import itertools
import json
import os
import signal
import threading
import time

from backlogs import MIB, holding_repacks, lane_bytes
from rig import may_fail


def churn(directory):
    for number in itertools.count():
        (directory / str(number % 5)).write_bytes(b"%d" % number)


def crash_while_saving_in_turn(rig):
    """One program saves numbered files through two mounts in turn, beside others. Returns their names, in order."""
    rig.mount("steward", env=holding_repacks(rig)[0])
    names = ["deputy", "quiet", "busy", "c", "d", "e"]
    mounts = {name: rig.mount(name) for name in names}
    for name in names:
        (mounts[name] / name).mkdir()
    for name, thread in itertools.product(["busy", "c", "d", "e"], "123"):
        (mounts[name] / name / thread).mkdir()
        threading.Thread(target=may_fail(churn, errno.ENOENT), args=[mounts[name] / name / thread], daemon=True).start()
    time.sleep(5)
    saved = []
    for number in range(64):
        for name, size in ("quiet", 3 * MIB // 4), ("busy", 10):
            (mounts[name] / name / f"saved-{number}").write_bytes(os.urandom(size))
            saved.append(f"{name}/saved-{number}")
    for name in ["steward", *names]:
        rig.pause(name)
    # A program that was started beside a paused mount would wait, as it closed its copies of the files.
    for name in ["steward", *names]:
        os.kill(rig.pids[name], signal.SIGKILL)
    for name in ["steward", *names]:
        rig.kill(name)
    assert lane_bytes(rig) >= 48 * MIB, "the files are not in the lanes"
    return saved


def check_points(rig, saved):
    rig.mount("later")
    rig.umount("later")
    history = rig.tarn("history", rig.url, "--json", check=True).stdout
    print(history)
    for number, point in enumerate(it for line in history.splitlines() for it in json.loads(line).get("points", [json.loads(line)])):
        tree = rig.home / f"point-{number}"
        rig.tarn("export", f"{rig.url}@{point['time']}", tree, check=True)
        has = [(tree / name).exists() for name in saved]
        if False in has and True in has[has.index(False):]:
            first = has.index(False)
            rig.expect(False, f"a point lacks {saved[first]}, and has {sum(has[first:])} files that were saved after it")
