"""A segment's PUT is held up on its way, and its repeat succeeds. Its secret is removed and purged. When the first PUT then lands, it stores nothing."""
import os
import threading

from late_puts import LASTING_SIGNATURES


def run(rig):
    first, released, landed = threading.Lock(), threading.Event(), threading.Event()
    secret, store = os.urandom(20000), rig.home / "store"

    def delay_one_put(method, path, headers, forward):
        if method == "PUT" and int(headers["Content-Length"]) > len(secret) and first.acquire(blocking=False):
            released.wait()
            print(path, forward()[0])
            landed.set()
            return None
        return forward()

    def land():
        released.set()
        assert landed.wait(10)

    def holders():
        return [str(stored.relative_to(store)) for stored in store.rglob("*.o") if secret[:64] in stored.read_bytes()]

    rig.start(latency="2", store_flags=LASTING_SIGNATURES)
    a = rig.mount("a", env=rig.proxy(delay_one_put))
    (a / "secret").write_bytes(secret)
    (a / "secret").unlink()
    rig.umount("a").check_returncode()
    if os.environ.get("CONTROL"):
        land()
    rig.tarn("history", rig.url, "--purge", "--yes", check=True)
    rig.expect(not holders(), f"the purge left the secret in {holders()}")
    land()
    rig.mount("b")
    rig.umount("b").check_returncode()
    rig.expect(not holders(), f"after a purge and another mount, the secret is in {holders()}")
    rig.tarn("gc", rig.url, check=True)
    rig.expect(not holders(), "it outlives tarn gc too")
