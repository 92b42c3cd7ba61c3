"""A mount stalls before it hears that its segment is stored. When it wakes after a purge of that file, its repeat stores nothing."""
import os
import subprocess
import threading
import time

from late_puts import BRIEF_SIGNATURES


def run(rig):
    secret, stored, awake = os.urandom(20000), threading.Event(), threading.Event()

    def lose_answers(method, path, headers, forward):
        if method != "PUT" or "/log/" not in path or int(headers["Content-Length"]) <= len(secret):
            return forward()
        if stored.is_set():
            awake.wait()
            return forward()
        forward()
        stored.set()
        return None

    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(lose_answers))
    (rig.home / "secret").write_bytes(secret)
    subprocess.Popen(["cp", rig.home / "secret", a / "secret"])
    assert stored.wait(30)
    time.sleep(0.5)
    rig.pause("a")
    (b / "secret").unlink()
    rig.umount("b").check_returncode()
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    awake.set()
    rig.resume("a")
    time.sleep(3)
    holders = [path.name for path in (rig.home / "store").rglob("*.o") if secret[:64] in path.read_bytes()]
    rig.expect(not holders, f"after a purge, the secret is in {holders}")
