"""A watch on a file gets `DELETE_SELF`, even if its own mount removes the last name just after another mount has removed the last but one.

The kernel looked the name up while there were two, so it counts one as left, and the replay of the other mount's removal can find the file alive.
"""
import ctypes
import os
import random
import select
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

DELETE_SELF = 0x400


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    libc = ctypes.CDLL(None)
    queue, watches, end = libc.inotify_init1(0), set(), time.monotonic() + 30
    busy = random.choice(sorted(os.sched_getaffinity(0)))
    for _ in range(4):
        subprocess.Popen(["taskset", "-c", str(busy), "sh", "-c", "while :; do :; done"])

    def unlink_slowly(path, ready):
        os.sched_setaffinity(0, {busy}), os.nice(19), ready.set(), os.unlink(path)

    def race(number):
        here, there = f"here{number}", f"there{number}"
        (a / here).mkdir(), (a / there).mkdir()
        directory = os.open(b / there, os.O_RDONLY)
        while time.monotonic() < end:
            (a / here / "file").touch(), os.link(a / here / "file", a / there / "file")
            watches.add(libc.inotify_add_watch(queue, bytes(a / here / "file"), DELETE_SELF))
            time.sleep(.3)  # for the daemon to find the watch
            slow = threading.Thread(target=unlink_slowly, args=(a / here / "file", ready := threading.Event()))
            slow.start(), ready.wait(), time.sleep(random.uniform(0, .2))
            os.unlink(b / there / "file"), os.fsync(directory), slow.join()

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(race, range(16)))
    files = len(watches)
    while select.select([queue], [], [], 4)[0]:
        watches -= {watch for watch, mask, _, _ in struct.iter_unpack("iIII", os.read(queue, 1 << 16)) if mask & DELETE_SELF}
    rig.expect(not watches, f"{len(watches)} of {files} removed files raised no DELETE_SELF")
