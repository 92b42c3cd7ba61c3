"""A segment that reaches the steward damaged for longer than a checkpoint waits is kept, and its file is whole afterwards.

A compaction then moves the file's bytes into a pack, so that a fork has them too.
"""
import os
import time


def run(rig):
    rig.start("--keep", "off", latency="5")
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
    faults.clear()

    for _ in range(2):
        rig.tarn("gc", rig.url, check=True)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    for name, url in (("volume", rig.url), ("fork", "s3://b/fork")):
        try:
            rig.expect((rig.mount(name, url=url) / "file").read_bytes() == content, f"the {name} has wrong bytes")
        except OSError as error:
            rig.expect(False, f"reading a closed file in the {name} gives {error.strerror}")
