"""`tarn destroy` succeeds beside a `tarn copy`, which is then killed as it deletes what it has sent since. `tarn create` there is refused until another `tarn destroy`.

Kind: broken-promise
Cause: the copy marks the volume as being destroyed again while it deletes, since a later volume could use the same names (volume/src/destroy.rs).
"""
import os
import subprocess
import threading


def run(rig):
    source, target = rig.home / "source", "s3://b/backup"
    source.mkdir()
    (source / "file").write_bytes(os.urandom(4096))
    rig.start("--from", source, latency="2")
    asked, destroyed, marked = threading.Event(), threading.Event(), threading.Event()

    def delay(method, path, _headers, forward):
        if method == "GET" and "/v/repack/" in path:
            asked.set()
            destroyed.wait()
        reply = forward()
        if method == "PUT" and path.endswith("/backup/head") and reply[0] == 200 and destroyed.is_set() and not os.environ.get("CONTROL"):
            marked.set()
            copy.wait()
        return reply

    copy = subprocess.Popen([rig.binary, "copy", rig.url, target], env=rig.env | rig.proxy(delay))
    assert asked.wait(30)
    rig.tarn("destroy", target, "--yes", check=True)
    destroyed.set()
    while not marked.wait(0.1) and copy.poll() is None:
        pass
    copy.kill()
    copy.wait()
    done = rig.tarn("create", target)
    rig.expect(done.returncode == 0, done.stderr.strip())
