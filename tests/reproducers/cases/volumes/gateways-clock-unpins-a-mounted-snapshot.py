"""A snapshot is deleted while it is mounted, through a gateway whose clock is 90 s ahead. The mount's pin looks old, but it must stay, and
the mount must go on reading."""
import email.utils
import os
import time


def run(rig):
    def gateway(method, path, headers, forward):
        status, headers, body = forward()
        return status, [*headers, ("Date", email.utils.formatdate(time.time() + 90, usegmt=True))], body

    rig.start(latency="2")
    content = os.urandom(8 << 20)
    (rig.mount("a") / "file").write_bytes(content)
    rig.umount("a")
    rig.tarn("snapshot", rig.url, "monday", check=True)
    mount = rig.mount("reader", url=f"{rig.url}@monday")
    rig.tarn("snapshot", rig.url, "monday", "--delete", env=rig.proxy(gateway), check=True)
    rig.tarn("destroy", rig.url, "--yes", check=True)
    try:
        rig.expect((mount / "file").read_bytes() == content, "the file is wrong")
    except OSError as error:
        rig.expect(False, f"the mounted snapshot has lost its file: {error}")
