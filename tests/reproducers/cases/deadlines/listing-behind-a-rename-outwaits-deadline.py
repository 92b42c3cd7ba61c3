"""While a mount is cut off, a listing that waits behind a rename fails after about 40 s, in either of its directories.

The kernel holds both directories' locks throughout the rename, whose request names only the old one as its node.
"""
import contextlib
import ctypes
import os
import threading
import time

TIMEOUT, CUT, BOUND = 120, 55, 45


def run(rig):
    rig.start(latency="5")
    steward, a = rig.mount("steward"), rig.mount("a")
    for name in "old", "new":
        (steward / name).mkdir()
    (steward / "old/name").write_text("")
    old, new = (os.open(a / name, os.O_RDONLY) for name in ("old", "new"))
    waits = {}

    def timed(name, call):
        start = time.monotonic()
        with contextlib.suppress(OSError):
            call()
        waits[name] = time.monotonic() - start

    # Unlike listdir, this sends nothing before the request for the entries.
    def entries(directory):
        return lambda: ctypes.CDLL(None).getdents64(directory, ctypes.create_string_buffer(4096), 4096)

    calls = [("the rename", lambda: os.rename("name", "name", src_dir_fd=old, dst_dir_fd=new)), ("a listing of its old directory", entries(old)), ("a listing of its new directory", entries(new))]
    # With read leases, the rename gets as far as its own request, and so takes both locks.
    (a / "old/name").stat(), (a / "new/name").exists(), os.listdir(a / "old"), os.listdir(a / "new")
    rig.cut("a")
    threads = [threading.Thread(target=timed, args=call) for call in calls]
    for thread in threads:
        thread.start()
        time.sleep(0.05)
    time.sleep(CUT)
    rig.heal("a")
    for thread in threads:
        thread.join()
    assert waits["the rename"] < BOUND, f"the control failed: {waits}"
    for name, seconds in waits.items():
        rig.expect(seconds < BOUND, f"{name} waited {seconds:.0f} s in a cut of {CUT} s")
