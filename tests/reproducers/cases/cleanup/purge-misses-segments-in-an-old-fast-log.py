"""A volume leaves its fast log after an unmount that was cut short. A removed secret then stays in that log, although `tarn gc` and `tarn history --purge` succeed.

Kind: security
Needs: a kill during an unmount, and `tarn move-log`, which says only that nothing needs the old prefix any more
Promise: 175. docs/operations.md does not list an old log among the places that keep copies.
Cause: `move_log` in crates/volume/src/move_log.rs leaves the old log's objects, and the head forgets that log. Read.
Fix: delete the old log's segments, but not its seals, before the head forgets it. Or keep its URL for purges to check.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess
import threading


def run(rig):
    unmounting, deleting = threading.Event(), threading.Event()

    def hook(method, path, headers, forward):
        if method in ("POST", "DELETE") and unmounting.is_set():
            deleting.set()
            return None
        return forward()

    rig.start("--log", "s3://fast/v", latency="2")
    secret = os.urandom(200)
    a = rig.mount("a", env=rig.proxy(hook))
    (a / "secret").write_bytes(secret)
    unmounting.set()
    unmount = subprocess.Popen([rig.binary, "umount", a], env=rig.env)
    assert deleting.wait(30)
    rig.kill("a")
    unmount.wait()
    if not os.environ.get("CONTROL"):
        print(rig.tarn("move-log", rig.url, "--remove", check=True))

    (rig.mount("b") / "secret").unlink()
    rig.umount("b").check_returncode()
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    store = rig.home / "store"
    left = [str(stored.relative_to(store)) for stored in store.rglob("*.o") if secret in stored.read_bytes()]
    rig.expect(not left, f"the purge succeeded, and the secret is still in {left}")
