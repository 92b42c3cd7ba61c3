"""A point of a backup is mounted, and `tarn copy` updates that backup. The mount works on, until `tarn upgrade` hangs it for 25 s and ends it.

Kind: crash-or-hang
Needs: plain use. With HOW=rollback or HOW=move-log, those commands take the place of the second copy.
Promise: 155, "`tarn upgrade` fails no call"; 157, "If the heir cannot start ... the old build goes on"; 171, a point stays readable for its reader.
Cause: read, not traced. `Points::show` (crates/volume/src/history.rs) gives a point the secret of the volume's present head, which a copy, a
    rollback and `move-log` each replace. The trial passes, since the point is still listed. Then every heir fails with `Overslept`. Unlike in
    `upgrade-ends-the-mount-of-a-retaken-snapshot`, the URL still means the very same tree, so to pass on a more exact URL would not help.
Fix: compare no secret for a fixed head, or leave the heir that head itself.
Seen: 6 of 6 runs; the control held in 1 of 1.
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
