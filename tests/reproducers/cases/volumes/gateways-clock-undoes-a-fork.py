"""`tarn gc` runs through a gateway whose clock is 90 s ahead, while a fork has pinned the volume and not yet finished. The fork must succeed."""
import email.utils
import threading
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    def gateway(method, path, headers, forward):
        status, headers, body = forward()
        return status, [*headers, ("Date", email.utils.formatdate(time.time() + 90, usegmt=True))], body

    def hold_up(method, path, headers, forward):
        if method == "PUT" and "/pin/" in path and not has_pinned.is_set():
            reply = forward()
            has_pinned.set()
            time.sleep(3)
            return reply
        if has_pinned.is_set():
            time.sleep(2)
        return forward()

    has_pinned = threading.Event()
    rig.start("--keep", "off", latency="2")
    with ThreadPoolExecutor() as pool:
        fork = pool.submit(rig.tarn, "fork", rig.url, "s3://b/fork", env=rig.proxy(hold_up))
        assert has_pinned.wait(30)
        rig.tarn("gc", rig.url, env=rig.proxy(gateway), check=True)
    rig.expect(fork.result().returncode == 0, f"the fork failed: {fork.result().stderr}")
