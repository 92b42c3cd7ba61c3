"""A dormant mount whose encrypted volume is destroyed fails its calls at once, though a volume with another key now has its URL.

CONTROL=1 gives that one the same key.
"""
import os
import subprocess
import time

from rig import Rig
from secrecy import key_file
from sleepers import await_sleep

TIMEOUT = 240


def run(rig: Rig) -> None:
    own, other = key_file(rig, "own", 1), key_file(rig, "other", 2)
    rig.start("--key-file", own, latency="0-1")
    mount = rig.mount("a", "--key-file", own)
    (mount / "file").write_text("saved")
    await_sleep(rig, mount)
    rig.tarn("destroy", rig.url, "--yes", "--key-file", own, check=True)
    rig.tarn("create", rig.url, "--key-file", own if os.environ.get("CONTROL") else other, check=True)
    began = time.monotonic()
    rig.expect(subprocess.run(["cat", mount / "file"], check=False, capture_output=True).returncode, "the destroyed volume's file was read")
    waited, said = time.monotonic() - began, rig.tarn("status", mount).stderr
    rig.expect(waited < 10 and "mounted again" in said, f"a call waited {waited:.0f} s, and the status says {said!r}")
