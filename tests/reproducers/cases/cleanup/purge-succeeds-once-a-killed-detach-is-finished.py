"""A purge names what a killed `tarn detach` has left, and removes it once the detach has been run again."""
import os
import subprocess
import threading

from late_puts import BRIEF_SIGNATURES


def run(rig):
    tree, fork, secret, kept = rig.home / "tree", "s3://b/f", os.urandom(64), os.urandom(64)
    tree.mkdir()
    (tree / "secret").write_bytes(secret)
    (tree / "kept").write_bytes(kept)
    rig.start("--from", tree, latency="1-3", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    copied, killed = threading.Event(), threading.Event()

    def hook(method, path, headers, forward):
        reply = forward()
        if method == "PUT" and "/adopted/" in path and "pack" in path:
            copied.set()
            killed.wait(30)
        return reply

    detach = subprocess.Popen([rig.binary, "detach", fork], env=rig.env | rig.proxy(hook))
    assert copied.wait(30)
    detach.kill()
    detach.wait()
    killed.set()
    (rig.mount("a", url=fork) / "secret").unlink()
    rig.umount("a").check_returncode()
    purge = rig.tarn("history", fork, "--purge", "--yes")
    rig.expect(purge.returncode and "adopted/" in purge.stderr, f"the purge does not name the copies: {purge}")
    rig.tarn("detach", fork, check=True)
    rig.tarn("history", fork, "--purge", "--yes", check=True)
    left = [path for path in (rig.home / "store/b.d/f.d").rglob("*.o") if secret in path.read_bytes()]
    rig.expect(not left, f"the secret is still in {left}")
    rig.tarn("fsck", "--data", fork, check=True)
    rig.expect((rig.mount("b", url=fork) / "kept").read_bytes() == kept, "the other file has changed")
