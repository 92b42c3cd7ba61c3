"""If `tarn gc` is killed or interrupted, `tarn gc --all` passes over that volume until it has been mounted or collected by name.

The pass was the volume's steward, so the volume is then `abandoned`, and not `paused`. `--all` cannot tell that from a stalled mount,
which would lose its unsaved writes if it were replaced. The head could say that its steward is only a pass."""
import json
import os
import subprocess
import threading
import time
from typing import Any

from rig import Rig


def run(rig: Rig) -> None:
    rig.start("--keep", "off", latency="0-1")
    a, is_at_work = rig.mount("a"), threading.Event()
    (a / "file").write_bytes(os.urandom(3 << 20))
    rig.tarn("snapshot", rig.url, "kept", check=True)
    (a / "file").unlink()
    rig.tarn("umount", a, check=True)
    rig.tarn("snapshot", rig.url, "kept", "--delete", check=True)

    def hook(method: str, path: str, _: object, forward: Any) -> Any:
        return is_at_work.set() if method == "PUT" and "/index/" in path else forward()

    def listed() -> Any:
        return json.loads(rig.tarn("list", rig.url, "--sizes", "--json", check=True).stdout)

    first = subprocess.Popen([rig.binary, "gc", "--all", "s3://b"], env=rig.env | rig.proxy(hook))
    is_at_work.wait()
    first.terminate(), first.wait()
    while listed()["state"] == "mounted":
        time.sleep(1)
    rig.tarn("gc", "--all", "s3://b", check=True)
    rig.expect(listed()["sizes"]["stored_bytes"] < 1 << 20, f"the volume is {listed()['state']}, and keeps its removed file")
