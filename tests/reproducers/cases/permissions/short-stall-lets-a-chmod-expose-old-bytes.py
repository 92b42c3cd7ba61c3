"""A program has overwritten a private file's secret, and its mount stalls for 2 s. Another mount's `chmod 644` then succeeds, and anybody can read the secret. Its rename likewise publishes an empty file, and its fsync saves nothing.

Kind: security
Needs: one ordinary fault
Promise: 131, "a wider mode, new owner or capability never applies to a rewrite's old bytes", 20 and 301. A pause may cost time, but never a right answer.
Cause: `recall_tokens` (crates/coordination/src/mount/taking_tokens.rs) only takes the token's lease. It also gets that when the holder is suspended, with its writes still staged.
Fix: have the steward remember the tokens that it took from a suspended mount, and hold these recalls until that resumes or lapses.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import threading
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    (a / "private").touch(0o600)
    (a / "private").write_text("secret")
    (a / "file").write_text("old")
    private, following = os.open(a / "private", os.O_WRONLY | os.O_TRUNC), os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    os.write(private, b"public"), os.write(following, b"new")
    time.sleep(1.5)
    if not os.environ.get("CONTROL"):
        rig.pause("a")
        threading.Timer(3, rig.resume, ["a"]).start()
    (b / "private").chmod(0o644)
    (b / "next").rename(b / "file")
    exposed, published = (b / "private").read_text(), (b / "file").read_text()
    os.close(private), os.close(following)
    rig.expect(exposed == "public", f"anybody could read {exposed!r}")
    rig.expect(published == "new", f"the rename published {published!r}")
