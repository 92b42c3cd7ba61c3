"""The steward's reads of an intact segment arrive damaged for over 3.5 s, so a checkpoint leaves a chunk in it. A fork that is made before
a compaction has moved that chunk has the whole file, or else fails.
"""
import os
import time


def run(rig):
    rig.start(latency="5")
    faults, content = [], os.urandom(10_000)

    def hook(method, path, headers, forward):
        status, headers, body = forward()
        return status, headers, bytes(len(body)) if faults and method == "GET" and "/v/log/" in path else body

    rig.mount("a", env=rig.proxy(hook))
    writer = rig.mount("b")
    faults.append(True)
    (writer / "file").write_bytes(content)
    rig.umount("b")
    while "part of a file is lost" not in rig.log("a"):
        time.sleep(0.5)
    time.sleep(5)

    if rig.tarn("fork", rig.url, "s3://b/fork").returncode == 0:
        try:
            rig.expect((rig.mount("fork", url="s3://b/fork") / "file").read_bytes() == content, "the fork has wrong bytes")
        except OSError as error:
            rig.expect(False, f"reading a closed file in the fork gives {error.strerror}")
