"""`tarn destroy` is interrupted just before it deletes the fast log's anchor, and is run again with the wrong TARN_LOG_ENDPOINT_URL, at which a
bucket of that name is empty. It must not succeed while the anchor stays in the real log.
"""


def run(rig):
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "1")
    rig.start("--log", "s3://fast/log", latency="2")
    (rig.mount("a") / "file").write_text("text")
    assert rig.umount("a").returncode == 0

    def left():
        return [path for path in (rig.home / "log" / "fast.d").rglob("*") if path.is_file()]

    def spare_last_object(method, path, headers, forward):
        return forward() if method in ("GET", "HEAD") or len(left()) > 1 else (403, [], b"<Error><Code>AccessDenied</Code></Error>")

    interrupted = rig.tarn("destroy", rig.url, "--yes", env={"TARN_LOG_ENDPOINT_URL": rig.proxy(spare_last_object, log)["AWS_ENDPOINT_URL"]})
    assert interrupted.returncode or not left(), interrupted.stderr
    done = rig.tarn("destroy", rig.url, "--yes", env={"TARN_LOG_ENDPOINT_URL": rig.env["AWS_ENDPOINT_URL"]})
    rig.expect(done.returncode or not left(), f"destroy succeeded, and left {[path.name for path in left()]} in the log")
