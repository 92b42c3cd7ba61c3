"""A new mount comes through a gateway whose clock is 40 s ahead, so that the head seems abandoned. It must join the steward."""
import email.utils
import json
import time


def run(rig):
    def gateway(method, path, headers, forward):
        if method == "PUT" and path.endswith("/head"):
            swaps.append(path)
        status, headers, body = forward()
        return status, [*headers, ("Date", email.utils.formatdate(time.time() + 40, usegmt=True))], body

    rig.start(latency="2")
    a, swaps = rig.mount("a"), []
    (a / "file").write_text("saved")
    b = rig.mount("b", env=rig.proxy(gateway))
    rig.expect((b / "file").read_text() == "saved", "the file is wrong")
    epoch = json.loads(rig.tarn("status", b, "--json", check=True).stdout)["epoch"]
    rig.expect(not swaps, f"the new mount has tried to take over, and the epoch is {epoch}")
