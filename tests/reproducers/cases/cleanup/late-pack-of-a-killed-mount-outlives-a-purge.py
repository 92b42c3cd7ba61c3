"""A mount is killed while the only PUT of a pack is on its way. The purge waits until that can no longer land (promise 175)."""
import subprocess

from late_puts import BRIEF_SIGNATURES, LatePut


def run(rig):
    rig.start(latency="2", store_flags=BRIEF_SIGNATURES)
    late = LatePut(rig, "pack", size=12 << 20)

    def let_no_repeat_through(method, path, headers, forward):
        return None if late.held.is_set() and "/pack/" in path else late.delay(method, path, headers, forward)

    a = rig.mount("a", env=rig.proxy(let_no_repeat_through))
    (rig.home / "secret").write_bytes(late.secret)
    with subprocess.Popen(["cp", rig.home / "secret", a / "secret"]):
        assert late.held.wait(30)
        rig.kill("a")
    late.check_purge()
