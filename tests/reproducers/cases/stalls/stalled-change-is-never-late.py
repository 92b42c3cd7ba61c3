"""The others go on with a stalled mount's removals, moves and swaps, though none of them was stored.

So whatever they write, bind or lock by those paths is still there when that mount is back, and it carries on. That goes for the steward's
mount too, for deferred closes, and for a call that is half-way along its path at that moment.
"""
import contextlib
import fcntl
import os
import subprocess
import sys
import time

from held_logs import HeldLog, carries_on, sync
from rig import sh

BIND = "import socket, sys; socket.socket(socket.AF_UNIX).bind(sys.argv[1])"


def swap(top, target):
    os.symlink(target, top / "next"), os.rename(top / "next", top / "link")


# Each with the path that others then use, and what is there after the change.
CHANGES = {
    "removed": (lambda top: os.unlink(top / "1/out"), "1/out", None),
    "replaced": (lambda top: os.rename(top / "2/out", top / "1/out"), "1/out", "2"),
    "moved": (lambda top: (os.rename(top / "1", top / "0"), os.makedirs(top / "1/detour")), "1/out", None),
    "swapped": (lambda top: swap(top, "2"), "link/out", "2"),
    "chained": (lambda top: (os.symlink("2", top / "via"), swap(top, "via")), "link/out", "2"),
    "to-a-file": (lambda top: swap(top, "2/out"), "link", "2"),
}


def lock(path):
    file = os.open(path, os.O_RDONLY | os.O_CREAT)
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return file


def stall(rig, log, detour, is_steward, flags):
    volume = f"{is_steward}{len(flags)}"
    rig.url = f"s3://b/{volume.lower()}"
    rig.tarn("create", rig.url, check=True)
    names = ["stalled", "other", "spare"] if is_steward else ["other", "stalled", "spare"]
    mounts = {name: rig.mount(name + volume, *flags, env=log.env if name == "stalled" else None) for name in names}
    stalled, other = mounts["stalled"], mounts["other"]
    for name in CHANGES:
        for version in "12":
            (stalled / name / version / "detour").mkdir(parents=True)
            (stalled / name / version / "out").write_text(version)
        os.symlink("1", stalled / name / "link")
    sync(stalled)
    log.hold()
    for name, (change, _, _) in CHANGES.items():
        change(stalled / name)
    with log.stall(stalled):
        for name, (_, path, expected) in CHANGES.items():
            path = other / name / path
            found = path.read_text() if path.exists() else None
            rig.expect(found == expected, f"{name}: during the stall, another mount finds {found!r}")
            path.write_text("result")
            lock(path)
        # These walks leave the volume for a stopped mount, and come back to it after the stall.
        walked = [other / "moved/1", other / "swapped/link"]
        for directory in walked:
            sh("mount", "--bind", detour, directory / "detour")
        rig.pause(detour.name)
        commands = [[sys.executable, "-c", BIND, "detour/../socket"], ["sh", "-c", "printf result > detour/../late"]]
        walkers = [subprocess.Popen(command, cwd=directory) for directory in walked for command in commands]
        time.sleep(1)
        assert all(walker.poll() is None for walker in walkers), "a walk was not held up"
    rig.expect(carries_on(stalled), f"the stalled mount of {volume} lapsed")
    rig.resume(detour.name)
    rig.expect(not any(walker.wait() for walker in walkers), "a call failed that was on its way as the mount came back")
    for directory in walked:
        rig.expect({"socket", "late"} <= set(os.listdir(stalled / directory.relative_to(other))), f"a new name is not in {directory.name}")
    for name, (_, path, _) in CHANGES.items():
        rig.expect((stalled / name / path).read_text() == "result", f"{name}: a file that was written and closed is no longer at its path")
        with contextlib.suppress(BlockingIOError):
            lock(stalled / name / path)
            rig.expect(False, f"{name}: two programs hold one exclusive lock")


def run(rig):
    rig.start(latency="5")
    log, detour = HeldLog(rig), rig.mount("detour")
    for is_steward in False, True:
        for flags in [], ["--async-close"]:
            stall(rig, log, detour, is_steward, flags)
