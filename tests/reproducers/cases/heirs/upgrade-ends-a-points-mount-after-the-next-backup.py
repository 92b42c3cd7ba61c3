"""The mount of a backup's point outlives `tarn upgrade`, even after `tarn copy` has updated that backup.

With HOW=rollback or HOW=move-log, those commands take the place of the second copy.
"""
import json
import os
import time


def run(rig):
    rig.start(latency="2")
    backup, volume = "s3://b/backup", rig.mount("volume")
    (volume / "file").write_text("monday")
    rig.tarn("copy", rig.url, backup, check=True)
    point = json.loads(rig.tarn("history", backup, "--json", check=True).stdout)["points"][-1]["time"]
    mount = rig.mount("point", url=f"{backup}@{point}")
    (volume / "file").write_text("tuesday")
    commands = {"copy": [rig.url, backup], "rollback": [backup, "--to", point], "move-log": [backup, "--to", "s3://fast/backup"]}
    if not os.environ.get("CONTROL"):
        how = os.environ.get("HOW", "copy")
        rig.tarn(how, *commands[how], check=True)
    assert (mount / "file").read_text() == "monday"

    # It may succeed, or be refused. Either way the mount must go on.
    began = time.monotonic()
    done = rig.tarn("upgrade", mount)
    outcome = f"`tarn upgrade` exited with {done.returncode} after {time.monotonic() - began:.0f} s"
    try:
        rig.expect((mount / "file").read_text() == "monday", f"{outcome}, and the mount shows another tree")
    except OSError as error:
        rig.expect(False, f"{outcome}, and a read gives: {error.strerror}")
