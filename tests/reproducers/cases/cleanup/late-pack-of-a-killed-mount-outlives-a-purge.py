"""A mount is killed while the only PUT of a pack is on its way. That lands after a purge, and stores bytes that no file has, until a later `tarn gc`.

Kind: security
Needs: a crash, and one request that is delayed across the purge
Promise: 175.
Cause: no object of that name was ever stored, and names start at random, so the purge cannot know which key to plug.
Possible fix: have a purge wait for 20 minutes after any crash.
"""
import subprocess

from late_puts import LatePut


def run(rig):
    rig.start(latency="2")
    late = LatePut(rig, "pack", size=12 << 20)

    def let_no_repeat_through(method, path, headers, forward):
        return None if late.held.is_set() and "/pack/" in path else late.delay(method, path, headers, forward)

    a = rig.mount("a", env=rig.proxy(let_no_repeat_through))
    (rig.home / "secret").write_bytes(late.secret)
    with subprocess.Popen(["cp", rig.home / "secret", a / "secret"]):
        assert late.held.wait(30)
        rig.kill("a")
    late.check_purge()
