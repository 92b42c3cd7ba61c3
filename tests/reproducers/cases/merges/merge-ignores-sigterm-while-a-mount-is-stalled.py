"""SIGTERM ends a merge's wait for a stalled mount.

Kind: hang-or-lapse
"""
import os
import subprocess
import threading
import time


def run(rig):
    rig.start(latency="1-3")
    parent, other = rig.mount("parent"), rig.mount("other")
    (other / "file").write_text("old")
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    (rig.mount("fork", url="s3://b/fork") / "file").write_text("new")
    reached, turn = threading.Event(), threading.Lock()

    def stall_beside_the_record(method, path, headers, forward):
        if method == "PUT" and "/merge/" in path:
            with turn:
                if not reached.is_set() and not os.environ.get("CONTROL"):
                    (other / "unrelated").write_text("saved")
                    rig.pause("other")
                    time.sleep(4)
                reached.set()
        return forward()

    merge = subprocess.Popen([rig.binary, "merge", "s3://b/fork", parent], env=rig.env | rig.proxy(stall_beside_the_record))
    reached.wait()
    time.sleep(2)
    merge.terminate()
    began = time.monotonic()
    status, took = merge.wait(), time.monotonic() - began
    rig.expect(took < 10, f"the merge ended {took:.0f} s after SIGTERM, with {status}")
