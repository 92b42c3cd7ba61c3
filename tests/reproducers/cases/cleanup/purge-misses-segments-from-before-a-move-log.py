"""A purge removes the segments that were left in the main bucket before the volume was given a fast log."""
import os
import subprocess
import threading

from late_puts import BRIEF_SIGNATURES


def run(rig):
    unmounting, deleting = threading.Event(), threading.Event()

    def hook(method, path, headers, forward):
        if method in ("POST", "DELETE") and unmounting.is_set():
            deleting.set()
            return None
        return forward()

    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    secret = os.urandom(200)
    a = rig.mount("a", env=rig.proxy(hook))
    (a / "secret").write_bytes(secret)
    unmounting.set()
    unmount = subprocess.Popen([rig.binary, "umount", a], env=rig.env)
    assert deleting.wait(30)
    rig.kill("a")
    unmount.wait()
    if not os.environ.get("CONTROL"):
        rig.tarn("move-log", rig.url, "--to", "s3://fast/v", check=True)

    (rig.mount("b") / "secret").unlink()
    rig.umount("b").check_returncode()
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    store = rig.home / "store"
    left = [str(stored.relative_to(store)) for stored in store.rglob("*.o") if secret in stored.read_bytes()]
    rig.expect(not left, f"the purge succeeded, and the secret is still in {left}")
