"""A fork is destroyed beside its `tarn detach`, and a new volume is made at its URL. The detach leaves none of the old files' bytes there (promise 175)."""
import os
import subprocess
import threading

from late_puts import BRIEF_SIGNATURES


def run(rig):
    source, secret, fork = rig.home / "source", os.urandom(4096), "s3://b/fork"
    source.mkdir()
    (source / "secret").write_bytes(secret)
    rig.start("--from", source, latency="2", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    asked, replaced = threading.Event(), threading.Event()

    def delay_first_look(method, path, _headers, forward):
        if method == "GET" and "/adopted/" in path and not os.environ.get("CONTROL"):
            asked.set()
            replaced.wait()
        return forward()

    detach = subprocess.Popen([rig.binary, "detach", fork], env=rig.env | rig.proxy(delay_first_look))
    while not asked.wait(0.1) and detach.poll() is None:
        pass
    rig.tarn("destroy", fork, "--yes", check=True)
    rig.tarn("create", fork, check=True)
    replaced.set()
    detach.wait()
    rig.tarn("destroy", rig.url, "--yes", check=True)
    rig.tarn("gc", fork, check=True)
    purge = rig.tarn("history", fork, "--purge", "--yes")
    bucket = rig.home / "store/b.d"
    holders = [str(it.relative_to(bucket)) for it in bucket.rglob("*.o") if secret in it.read_bytes()]
    rig.expect(purge.returncode or not holders, f"both volumes were destroyed, the new one was purged, and a file is left in {holders}")
