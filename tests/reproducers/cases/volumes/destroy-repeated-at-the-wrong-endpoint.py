"""`tarn destroy` is interrupted while it deletes the fast log, and is run again with the wrong TARN_LOG_ENDPOINT_URL, at which a bucket of
that name is empty. It does not succeed while files' bytes stay in the real log. An uninterrupted run is the control.
"""
import os

SECRET = os.urandom(4096)


def run(rig):
    rig.env["AWS_ENDPOINT_URL"] = rig.store("store", "--latency-ms", "5")
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "1")
    for volume, is_interrupted in ("control", False), ("interrupted", True):
        rig.url = f"s3://b/{volume}"
        rig.tarn("create", rig.url, "--log", f"s3://fast/{volume}", check=True)
        (rig.mount(volume) / "secret").write_bytes(SECRET)
        rig.kill(volume)
        # A crashed volume may be destroyed once its head is a minute old.
        for path in (rig.home / "store").rglob("*"):
            os.utime(path, (0, path.stat().st_mtime - 120))
        if is_interrupted:
            rig.control(log, refuse_writes=True)
            assert rig.tarn("destroy", rig.url, "--yes").returncode
            rig.control(log, refuse_writes=False)
        done = rig.tarn("destroy", rig.url, "--yes", env={"TARN_LOG_ENDPOINT_URL": rig.env["AWS_ENDPOINT_URL"]} if is_interrupted else None)
        left = [path for path in (rig.home / "log").rglob("*") if path.is_file() and SECRET in path.read_bytes()]
        assert is_interrupted or (done.returncode == 0 and not left), "the control failed"
        rig.expect(done.returncode or not left, "destroy succeeded, and a file's bytes are still in the log's bucket")
