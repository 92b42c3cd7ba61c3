"""A `tarn restore --replace` that fails, for a damaged file with a name elsewhere, leaves another file's loss to be reported (promises 20 and 177)."""
import os
import subprocess

from half_written import snapshot_and_spoil


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a", "--restart")
    (a / "src").mkdir()
    file, linked = a / "src/file", a / "src/linked"
    for path in file, linked:
        path.write_text("good")
    os.link(linked, a / "elsewhere")
    snapshot_and_spoil(rig, file, linked)
    if rig.tarn("restore", a / "src", "--from", "good", "--replace").returncode == 0:
        return
    if subprocess.run(["sh", "-c", 'sync "$0" && mv "$0" "$1"', file, a / "published"], check=False).returncode == 0:
        rig.expect(False, f"after a failed restore, sync and mv succeeded, and published {(a / 'published').read_text()!r}")
