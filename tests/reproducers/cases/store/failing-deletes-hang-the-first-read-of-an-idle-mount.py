"""While the store throttles only deletions, a read on a mount that is falling asleep does not wait long for them."""
import os
import time


def run(rig):
    rig.start(latency="5-20")

    def hook(method, path, headers, forward):
        if method == "POST" and not os.environ.get("CONTROL"):
            return 503, [], b"<Error><Code>SlowDown</Code></Error>"
        return forward()

    path = rig.mount("a", env=rig.proxy(hook)) / "file"
    path.write_text("work")
    time.sleep(16)  # So that it falls asleep early in an attempt to delete.
    path.read_text()
    time.sleep(63)
    began = time.monotonic()
    path.read_text()
    took = time.monotonic() - began
    rig.expect(took < 5, f"the read took {took:.0f} s")
