"""`tarn detach` is killed while the PUT of a copy is on its way, and is run again. A purge waits until that can no longer land (promise 175)."""
import subprocess

from late_puts import LASTING_SIGNATURES, LatePut


def run(rig):
    late, tree, parent = LatePut(rig, "repack"), rig.home / "tree", rig.url
    tree.mkdir()
    (tree / "secret").write_bytes(late.secret)
    rig.start("--from", tree, latency="2", store_flags=LASTING_SIGNATURES)
    rig.url = "s3://b/fork"
    rig.tarn("fork", parent, rig.url, check=True)

    def let_no_repeat_through(method, path, headers, forward):
        return None if late.held.is_set() else late.delay(method, path, headers, forward)

    with subprocess.Popen([rig.binary, "detach", rig.url], env=rig.env | rig.proxy(let_no_repeat_through)) as detach:
        assert late.held.wait(30)
        detach.kill()
    rig.tarn("detach", rig.url, check=True)
    rig.tarn("destroy", parent, "--yes", check=True)
    (rig.mount("a") / "secret").unlink()
    rig.umount("a").check_returncode()
    late.check_purge()
