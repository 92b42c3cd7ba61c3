"""A fork is purged after `tarn detach` has listed its objects, and before it has written anything. The secret stays gone, and a second detach works."""
import os
import subprocess
import threading

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, secret, fork = rig.home / "source", os.urandom(4096), "s3://b/fork"
    source.mkdir()
    (source / "secret").write_bytes(secret)
    (source / "other").write_bytes(other := os.urandom(4096))
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    asked, purged = threading.Event(), threading.Event()

    def delay_copies(_method, path, _headers, forward):
        if "/adopted/" in path:
            asked.set()
            purged.wait()
        return forward()

    detach = subprocess.Popen([rig.binary, "detach", fork], env=rig.env | rig.proxy(delay_copies))
    assert asked.wait(30)
    (rig.mount("a", url=fork) / "secret").unlink()
    rig.umount("a").check_returncode()
    rig.tarn("history", fork, "--purge", "--yes", check=True)
    purged.set()
    detach.wait()
    rig.tarn("detach", fork, check=True)
    rig.tarn("destroy", rig.url, "--yes", check=True)
    holders = [it.name for it in (rig.home / "store").rglob("*.o") if secret in it.read_bytes()]
    rig.expect(not holders, f"the secret is in {holders}")
    rig.expect((rig.mount("b", url=fork) / "other").read_bytes() == other, "the other file has changed")
