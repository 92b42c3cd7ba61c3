"""A purge that succeeds beside a slow `tarn detach` is not undone by it (promise 175).

The detach has listed what the fork needs, and the store answers its next reads late. Meanwhile the fork's secret is removed and purged.
"""
import os
import subprocess
import threading

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, secret, fork = rig.home / "source", os.urandom(4096), "s3://b/fork"
    source.mkdir()
    (source / "secret").write_bytes(secret)
    (source / "other").write_bytes(os.urandom(4096))
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    asked, purged = threading.Event(), threading.Event()

    def delay_first_look(method, path, _headers, forward):
        if method == "GET" and "/adopted/" in path and not os.environ.get("CONTROL"):
            asked.set()
            purged.wait()
        return forward()

    detach = subprocess.Popen([rig.binary, "detach", fork], env=rig.env | rig.proxy(delay_first_look))
    while not asked.wait(0.1) and detach.poll() is None:
        pass
    (rig.mount("a", url=fork) / "secret").unlink()
    rig.umount("a").check_returncode()
    purge = rig.tarn("history", fork, "--purge", "--yes")
    purged.set()
    status = detach.wait()
    rig.tarn("destroy", rig.url, "--yes", check=True)
    bucket = rig.home / "store/b.d"
    holders = [str(it.relative_to(bucket)) for it in (bucket / "fork.d").rglob("*.o") if secret in it.read_bytes()]
    rig.expect(purge.returncode or not holders, f"the purge succeeded, the detach exited with {status}, and the secret is in {holders}")
