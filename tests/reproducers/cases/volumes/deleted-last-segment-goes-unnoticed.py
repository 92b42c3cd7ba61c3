"""The only mount dies, and somebody deletes its lane's segments from the fast log, but not the log's anchor. The next mount lacks a file
that was confirmed, and nothing says so.

Cause: the store is then exactly as it would be had the mount died before that commit.
Fix: none is possible (journal/bugs/emptied-log-confirms-commits.md).
"""


def run(rig):
    rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--latency-ms", "1")
    rig.start("--log", "s3://fast/log", latency="2")
    (rig.mount("a") / "file").write_text("text")
    rig.kill("a")
    for path in (rig.home / "log" / "fast.d").rglob("*"):
        if path.is_file() and not path.name.startswith("anchor"):
            path.unlink()
    try:
        mount = rig.mount("b")
    except RuntimeError:
        return
    rig.expect((mount / "file").exists(), "a confirmed file has gone, and the volume mounts as if nothing had happened")
