"""`tarn fsck` finds no damage in a fork that is detached while it reads.

Kind: wrong-answer
"""
import os
import subprocess
import threading
from typing import Any

from rig import Rig


def run(rig: Rig) -> None:
    rig.start(latency="0-1")
    fork, is_reading, may_go_on = "s3://b/fork", threading.Event(), threading.Event()
    (rig.mount("a") / "file").write_bytes(os.urandom(1 << 20))
    rig.tarn("umount", rig.home / "a", check=True)
    rig.tarn("fork", rig.url, fork, check=True)

    def hook(method: str, path: str, _: object, forward: Any) -> Any:
        if "/index/" in path:
            is_reading.set()
            may_go_on.wait()
        return forward()

    if os.environ.get("CONTROL"):
        rig.tarn("detach", fork, check=True)
    check = subprocess.Popen([rig.binary, "fsck", fork, "--data"], env=rig.env | rig.proxy(hook), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert is_reading.wait(20)
    rig.tarn("detach", fork, check=True)
    may_go_on.set()
    said = check.communicate()[0]
    rig.tarn("fsck", fork, "--data", check=True)
    rig.expect(check.returncode == 0, f"beside the detach, fsck said {said!r}")
