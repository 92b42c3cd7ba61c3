"""A mount stays awake for an inotify watch, for `tarn watch` and for a file that is held with `O_PATH`. Either watch wakes one that sleeps, and misses nothing."""
import ctypes
import os
import select
import subprocess
import time
from pathlib import Path

from sleepers import await_sleep, is_dormant

TIMEOUT = 200
CHANGES = 0x3C6  # IN_MODIFY, IN_ATTRIB, IN_MOVE, IN_CREATE and IN_DELETE.


def inotify(path):
    libc = ctypes.CDLL(None)
    descriptor = libc.inotify_init()
    assert libc.inotify_add_watch(descriptor, bytes(path), CHANGES) > 0
    return descriptor


def heard(descriptor, patience):
    return os.read(descriptor, 65536) if select.select([descriptor], [], [], patience)[0] else b""


def run(rig):
    def watch(path):
        process = subprocess.Popen([rig.binary, "watch", path, "--json"], stdout=subprocess.PIPE, env=rig.env)
        assert b"ready" in heard(process.stdout.fileno(), 20)
        return os.dup(process.stdout.fileno())

    rig.start(latency="5")
    writer, notified, watched, holder, *late = (rig.mount(name) for name in ("writer", "notified", "watched", "holder", "late1", "late2"))
    (writer / "held").write_text("kept")
    held = os.open(holder / "held", os.O_PATH)
    time.sleep(2)
    watches = {"early inotify": inotify(notified), "early watch": watch(watched)}
    await_sleep(rig, *late)
    time.sleep(10)
    for mount in notified, watched, holder:
        rig.expect(not is_dormant(rig, mount), f"{mount.name} sleeps")
    watches |= {"late inotify": inotify(late[0]), "late watch": watch(late[1])}
    time.sleep(2)
    for name, descriptor in watches.items():
        rig.expect(not heard(descriptor, 0), f"the {name} told of a change that nobody made")
    (writer / "news").mkdir()
    for name, descriptor in watches.items():
        rig.expect(b"news" in heard(descriptor, 20), f"the {name} missed a change")
    (writer / "held").unlink()
    rig.tarn("gc", rig.url, check=True)
    rig.expect(Path(f"/proc/self/fd/{held}").read_text() == "kept", "the held file was reclaimed")
