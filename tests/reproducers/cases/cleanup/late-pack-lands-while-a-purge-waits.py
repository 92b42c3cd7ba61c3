"""The only PUT of a killed mount's pack lands while a purge waits for it. That purge removes it (promise 175)."""
import subprocess

from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start(latency="2", store_flags=LASTING_SIGNATURES)
    late = LatePut(rig, "pack", size=12 << 20)

    def let_no_repeat_through(method, path, headers, forward):
        return None if late.held.is_set() and "/pack/" in path else late.delay(method, path, headers, forward)

    a = rig.mount("a", env=rig.proxy(let_no_repeat_through))
    (rig.home / "secret").write_bytes(late.secret)
    with subprocess.Popen(["cp", rig.home / "secret", a / "secret"]):
        assert late.held.wait(30)
        rig.kill("a")
    rig.mount("a")
    rig.umount("a").check_returncode()
    late.land_during_purge()
