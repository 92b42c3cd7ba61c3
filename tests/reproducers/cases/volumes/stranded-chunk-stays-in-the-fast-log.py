"""A mount's reads of an intact segment in the fast log arrive damaged until it is unmounted, through a checkpoint and a compaction. Nothing
then succeeds without that chunk: the unmount, `tarn move-log` and a fork with the same bad reads all fail, and a snapshot with good reads
has the file. After `tarn gc` the volume does without its log.
"""
import os
import shutil


def run(rig):
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log-store", "--latency-ms", "2")
    rig.start("--keep", "off", "--log", "s3://fast/log", latency="5")
    content = os.urandom(10_000)

    def hook(method, path, headers, forward):
        status, headers, body = forward()
        return status, headers, bytes(len(body)) if status == 206 else body

    faulty = {"TARN_LOG_ENDPOINT_URL": rig.proxy(hook, log)["AWS_ENDPOINT_URL"]}
    rig.mount("a", env=faulty)
    (rig.mount("b") / "file").write_bytes(content)
    rig.kill("b")  # An unmount would wait for a checkpoint, and give that its intact copy.
    unmount = rig.umount("a")
    assert "part of a file is lost" in rig.log("a"), "no chunk was stranded"

    def is_whole(url):
        copy = rig.home / f"copy-{os.urandom(4).hex()}"
        return rig.tarn("export", url, copy).returncode == 0 and (copy / "file").read_bytes() == content

    rig.expect(unmount.returncode, "the unmount succeeded with a file that is only in the fast log")
    if rig.tarn("fork", rig.url, "s3://b/fork", env=faulty).returncode == 0:
        rig.expect(is_whole("s3://b/fork"), "a fork that could not read the chunk succeeded without it")
    rig.tarn("snapshot", rig.url, "then", check=True)
    rig.expect(is_whole(f"{rig.url}@then"), "a snapshot lacks the chunk")
    if rig.tarn("move-log", rig.url, "--remove").returncode == 0:
        rig.expect(is_whole(rig.url), "the log was moved, and the chunk left behind")
        return

    rig.tarn("gc", rig.url, check=True)
    rig.mount("c")
    rig.expect(rig.umount("c").returncode == 0, "an unmount fails though the chunk has been moved")
    rig.tarn("move-log", rig.url, "--remove", check=True)
    shutil.rmtree(rig.home / "log-store" / "fast.d")
    rig.expect(is_whole(rig.url) and is_whole(f"{rig.url}@then"), "a file still depends on the log")
