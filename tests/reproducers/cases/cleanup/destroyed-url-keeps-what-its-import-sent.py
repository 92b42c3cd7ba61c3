"""`tarn destroy` succeeds while `tarn create --from` is still at work there. The import fails at its end, and deletes all that it has sent since (promises 93 and 175)."""
import os
import subprocess
import threading


def run(rig):
    source, secret, url = rig.home / "source", os.urandom(1 << 20), "s3://b/w"
    source.mkdir()
    (source / "secret").write_bytes(secret)
    rig.start(latency="2")
    asked, destroyed = threading.Event(), threading.Event()

    def slow_upload(method, path, _headers, forward):
        if method == "PUT" and ("/repack/" in path or "/index/" in path):
            asked.set()
            destroyed.wait()
        return forward()

    create = subprocess.Popen([rig.binary, "create", url, "--from", source], env=rig.env | rig.proxy(slow_upload))
    assert asked.wait(30)
    if os.environ.get("CONTROL"):
        destroyed.set()
        create.wait()
    rig.tarn("destroy", url, "--yes", check=True)
    destroyed.set()
    create.wait()
    holders = [it.name for it in (rig.home / "store/b.d/w.d").rglob("*.o") if secret[:64] in it.read_bytes()]
    is_listed = url in rig.tarn("list", "s3://b", "--json", check=True).stdout
    rig.expect(is_listed or not holders, f"both commands have ended, no such volume is listed, and a file is left in {holders}")
