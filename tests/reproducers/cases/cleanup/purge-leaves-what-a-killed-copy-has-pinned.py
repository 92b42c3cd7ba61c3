"""A `tarn copy` is killed. A purge of its source soon after must not succeed and leave a removed secret."""
import os
import subprocess

from late_puts import BRIEF_SIGNATURES

TIMEOUT = 300


def run(rig):
    tree, secret = rig.home / "tree", os.urandom(3000)
    tree.mkdir()
    (tree / "secret").write_bytes(secret)
    rig.start("--from", tree, latency="1", store_flags=BRIEF_SIGNATURES)

    def hook(method, path, headers, forward):
        reply = forward()
        if method == "PUT" and "/v/pin/" in path and not os.environ.get("CONTROL"):
            copy.kill()
        return reply

    copy = subprocess.Popen([rig.binary, "copy", rig.url, "s3://b/backup"], env=rig.env | rig.proxy(hook))
    copy.wait()
    (rig.mount("a") / "secret").unlink()
    rig.umount("a").check_returncode()
    purge = rig.tarn("history", rig.url, "--purge", "--yes")
    print(purge.stdout, purge.stderr)
    is_left = any(secret in path.read_bytes() for path in (rig.home / "store/b.d/v.d").rglob("*.o"))
    rig.expect(purge.returncode or not is_left, "the purge exited with 0, but the removed secret is still in the volume's own objects")
