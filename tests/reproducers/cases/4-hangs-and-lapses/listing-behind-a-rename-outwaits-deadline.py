"""While a mount is cut off, a listing of the directory into which a waiting rename moves a name waits for up to 80 s. README.md says that a call fails after 40 s.

The kernel holds both directories' locks throughout the rename. Cause: `may_have_awaited` (crates/fuse/src/requests/queues.rs) lets a listing share
the deadline of a failed request only if that named the same node, and a rename names only its old parent.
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
