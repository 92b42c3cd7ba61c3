"""While the store throttles only deletions, the last `tarn umount` does not wait long for them."""
import os
import time


def run(rig):
    rig.start(latency="5-20")

    def hook(method, path, headers, forward):
        if method == "POST" and not os.environ.get("CONTROL"):
            return 503, [], b"<Error><Code>SlowDown</Code></Error>"
        return forward()

    a = rig.mount("a", env=rig.proxy(hook))
    (a / "first").write_text("work")
    time.sleep(13)  # A checkpoint makes its segment garbage.
    (a / "second").write_text("work")
    began = time.monotonic()
    status = rig.umount("a").returncode
    took = time.monotonic() - began
    rig.expect(took < 45, f"the unmount ended with {status} after {took:.0f} s")
