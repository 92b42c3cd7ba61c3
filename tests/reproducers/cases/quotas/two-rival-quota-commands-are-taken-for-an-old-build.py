"""One `tarn quota` sets a volume's first limit. A second removes the quota before it is counted, and a third then begins to set another.
The first must succeed.
"""
import threading
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig, has_third=True):
    rig.start(latency="5")
    has_begun, has_compacted, may_end = threading.Event(), threading.Event(), threading.Event()

    def command_hook(method, path, headers, forward):
        reply = forward()
        if method == "PUT" and "/log/" in path:
            has_begun.set()
        return reply

    def steward_hook(method, path, headers, forward):
        # After its compaction, the steward lists the store to find garbage.
        if "list-type" in path and has_begun.is_set():
            has_compacted.set()
            may_end.wait()
        return forward()

    rig.mount("a", env=rig.proxy(steward_hook))
    with ThreadPoolExecutor() as pool:
        first = pool.submit(rig.tarn, "quota", rig.url, "1G", env=rig.proxy(command_hook))
        assert has_begun.wait(30)
        rig.tarn("quota", rig.url, "none", check=True)
        assert has_compacted.wait(30)
        if has_third:
            pool.submit(rig.tarn, "quota", rig.url, "2G")
        time.sleep(0.5)
        may_end.set()
    rig.expect(first.result().returncode == 0, f"the first command failed: {first.result().stderr.splitlines()[:1]}")
