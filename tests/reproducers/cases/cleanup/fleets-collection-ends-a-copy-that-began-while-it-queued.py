"""`tarn gc --all` still ends a running `tarn copy`, if that has begun since the collection read the backup's head. The copy fails, and the backup stays a day old.

Up to 64 volumes are counted and then wait for four turns of some seconds each, so the gap is a minute or more on a fleet. Here one request is held for a moment in place of that queue.
CONTROL=1 starts the copy first.

Kind: broken-promise
Promise: cleanup/fleets-collection-ends-a-running-copy: "`tarn gc --all` leaves a backup alone while `tarn copy` brings it up to date".
Cause: only `reclaimable_bytes` looks for a draft, before `collect_if_due` in crates/tarn/src/commands/gc.rs waits for its turn. The tests of `Paused` and of the level are older still: they are of the first listing.
Fix: have a fleet's pass start only from a head with no steward, no draft and a current level, and skip the volume if its first swap loses.
"""
import os
import subprocess
import threading
from typing import Any

from rig import Rig


def run(rig: Rig) -> None:
    rig.start("--keep", "off", latency="0-1")
    backup = "s3://b/backups/v"

    def replace_file() -> None:
        (rig.mount("a") / "file").write_bytes(os.urandom(3 << 20))
        rig.tarn("umount", rig.home / "a", check=True)

    def start_and_hold(words: list[str], held: tuple[str, str]) -> tuple["subprocess.Popen[str]", threading.Event]:
        has_come, may_go_on = threading.Event(), threading.Event()

        def hook(method: str, path: str, _: object, forward: Any) -> Any:
            if method == held[0] and held[1] in path:
                has_come.set()
                may_go_on.wait()
            return forward()

        process = subprocess.Popen([rig.binary, *words], env=rig.env | rig.proxy(hook), stderr=subprocess.PIPE, text=True)
        assert has_come.wait(20)
        return process, may_go_on

    # Its first file is left for a collection to find.
    for step in ["snapshot", backup, "kept"], ["history", backup, "--keep", "off"]:
        replace_file()
        rig.tarn("copy", rig.url, backup, check=True)
        rig.tarn(*step, check=True)
    rig.tarn("gc", backup, check=True)
    rig.tarn("snapshot", backup, "kept", "--delete", check=True)
    replace_file()

    commands = {"gc": (["gc", "--all", "s3://b/backups"], ("GET", "/backups/v/index/")), "copy": (["copy", rig.url, backup], ("PUT", "/backups/v/repack/"))}
    held = {name: start_and_hold(*commands[name]) for name in sorted(commands, reverse=not os.environ.get("CONTROL"))}
    for name in "gc", "copy":
        process, may_go_on = held[name]
        may_go_on.set()
        error = process.communicate()[1].strip()
        rig.expect(process.returncode == 0, f"the {name} failed: {error}")
