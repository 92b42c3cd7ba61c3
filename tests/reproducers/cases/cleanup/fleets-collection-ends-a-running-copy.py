"""`tarn gc --all` leaves a backup alone while `tarn copy` brings it up to date, and collects it afterwards."""
import os
import subprocess
import threading
from typing import Any

from rig import Rig


def run(rig: Rig) -> None:
    rig.start("--keep", "off", latency="0-1")
    backup, is_sending, may_go_on = "s3://b/backups/v", threading.Event(), threading.Event()

    def replace_file() -> None:
        (rig.mount("a") / "file").write_bytes(os.urandom(3 << 20))
        rig.tarn("umount", rig.home / "a", check=True)

    def hook(method: str, path: str, _: object, forward: Any) -> Any:
        if method == "PUT" and "/backups/v/repack/" in path:
            is_sending.set()
            may_go_on.wait()
        return forward()

    def collect() -> str:
        return str(rig.tarn("gc", "--all", "s3://b/backups", check=True).stderr)

    # Its first file is left for a collection to find.
    for step in ["snapshot", backup, "kept"], ["history", backup, "--keep", "off"]:
        replace_file()
        rig.tarn("copy", rig.url, backup, check=True)
        rig.tarn(*step, check=True)
    rig.tarn("gc", backup, check=True)
    rig.tarn("snapshot", backup, "kept", "--delete", check=True)

    replace_file()
    copy = subprocess.Popen([rig.binary, "copy", rig.url, backup], env=rig.env | rig.proxy(hook), stderr=subprocess.PIPE, text=True)
    is_sending.wait()
    said = collect()
    may_go_on.set()
    error = copy.communicate()[1]
    rig.expect(not said and copy.returncode == 0, f"beside the copy it said {said!r}, and the copy {error!r}")
    rig.tarn("fsck", backup, "--data", check=True)
    collect()
    stored = sum(path.stat().st_size for path in (rig.home / "store").glob("*/backups.d/**/*.o"))
    rig.expect(stored >> 20 == 3, f"it has left {stored} bytes")
