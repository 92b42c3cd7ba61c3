"""`tarn rollback` is killed while the PUT of a snapshot's own bytes is on its way. A purge waits until that can no longer land (promise 175)."""
import subprocess

from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    rig.start(latency="2", store_flags=LASTING_SIGNATURES)
    late, a = LatePut(rig, "repack"), rig.mount("a")
    # A snapshot that cannot reach the mount copies its latest commits.
    rig.refuse("operator")
    (a / "secret").write_bytes(late.secret)
    rig.tarn("snapshot", rig.url, "old", prefix=rig.host("operator"), check=True)
    (a / "secret").unlink()
    rig.umount("a").check_returncode()

    def let_no_repeat_through(method, path, headers, forward):
        return None if late.held.is_set() else late.delay(method, path, headers, forward)

    with subprocess.Popen([rig.binary, "rollback", rig.url, "--to", "old"], env=rig.env | rig.proxy(let_no_repeat_through)) as rollback:
        assert late.held.wait(30)
        rollback.kill()
    rig.tarn("snapshot", rig.url, "old", "--delete", check=True)
    late.check_purge()
