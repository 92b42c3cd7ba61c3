"""A volume that is destroyed while `tarn copy` is filling it keeps none of the source's bytes (promise 175)."""
import os
import subprocess
import threading


def run(rig):
    source, secret, target = rig.home / "source", os.urandom(4096), "s3://b/backup"
    source.mkdir()
    (source / "secret").write_bytes(secret)
    rig.start("--from", source, latency="2")
    asked, destroyed = threading.Event(), threading.Event()

    def delay_source(method, path, _headers, forward):
        if method == "GET" and "/v/repack/" in path and not os.environ.get("CONTROL"):
            asked.set()
            destroyed.wait()
        return forward()

    copy = subprocess.Popen([rig.binary, "copy", rig.url, target], env=rig.env | rig.proxy(delay_source))
    while not asked.wait(0.1) and copy.poll() is None:
        pass
    destroy = rig.tarn("destroy", target, "--yes")
    destroyed.set()
    status = copy.wait()
    bucket = rig.home / "store/b.d"
    holders = [str(it.relative_to(bucket)) for it in (bucket / "backup.d").rglob("*.o") if secret in it.read_bytes()]
    rig.expect(destroy.returncode or not holders, f"destroy succeeded, the copy exited with {status}, and a file is left in {holders}")
