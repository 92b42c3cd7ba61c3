"""A job syncs its data on a mount that is briefly cut off, and then its "done" file on another. A checkpoint comes, and the zone of the mounts and the fast log is lost.
The volume then has "done" without the data.

Kind: wrong-answer
Promise: docs/settings.md: after that loss "the volume is still consistent".
Cause: `tarn move-log --accept-loss` keeps the index though it is undated.
Fix: have it go back to the last point if the index is undated.

With CONTROL=1 there is no cut.
"""
import os
import threading
import time

import fast_logs

TIMEOUT = 240


def save(path, text):
    with open(path, "r+b", buffering=0) as file:
        file.write(text)
        os.fsync(file.fileno())


def run(rig):
    fast_logs.start(rig, latency="5")
    is_due, has_run, has_head = threading.Event(), threading.Event(), threading.Event()

    def end_at_the_next_index(method, path, headers, forward):
        if has_head.is_set():
            return None
        is_last = method == "PUT" and path.endswith("/head") and has_run.is_set()
        reply = forward()
        if method == "PUT" and is_due.is_set() and "/index/" in path:
            has_run.set()
        if is_last:
            has_head.set()
        return reply

    rig.mount("steward", env=rig.proxy(end_at_the_next_index))
    data, done = rig.mount("a") / "data", rig.mount("b") / "done"
    data.write_bytes(b"old"), done.write_bytes(b"old")
    rig.tarn("snapshot", rig.url, "before", check=True)
    if not os.environ.get("CONTROL"):
        rig.cut("a", store=False)
    save(data, b"new"), save(done, b"new")
    is_due.set()
    deadline = time.monotonic() + 20
    while not has_head.is_set() and time.monotonic() < deadline:  # Enough commits bring a checkpoint.
        save(done, b"new")
    assert has_head.is_set()
    later = fast_logs.accept_loss(rig, ["steward", "a", "b"])
    found = (later / "data").read_text(), (later / "done").read_text()
    print(found)
    rig.expect(found != ("old", "new"), "the volume has the new `done`, but not the data whose fsync had returned before that was opened")
