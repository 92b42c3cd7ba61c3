"""Two mounts in a user namespace, with one id or with all, each rename a file in the root that the other is writing by `sendfile`. Both succeed."""
import subprocess
import sys
from pathlib import Path

import crossed_renames

CROSS = """
import os, sys, types
from pathlib import Path
from crossed_renames import NEW, cross, saved_file
one, two, new = map(Path, sys.argv[1:])
rig = types.SimpleNamespace(expect=lambda holds, finding: holds or print(finding))
cross(rig, [saved_file(one / "x"), saved_file(two / "y")], [(two / "x", two / "x.moved"), (one / "y", one / "y.moved")],
      lambda descriptor: os.sendfile(descriptor, os.open(new, os.O_RDONLY), 0, len(NEW)))
for name in "x.moved", "y.moved":
    (one / name).unlink(missing_ok=True)
"""


def run(rig):
    rig.start(latency="2")
    (rig.home / "new").write_bytes(crossed_renames.NEW)
    (rig.home / "crossed_renames.py").write_text(Path(crossed_renames.__file__).read_text())  # The checkout may be another user's.
    for count in 1, 4294967295:
        holder = subprocess.Popen(["unshare", "--user", "--mount", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        for name in "uid_map", "gid_map":
            Path(f"/proc/{holder.pid}/{name}").write_text(f"0 0 {count}")
        enter = ("nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials")
        one, two = (rig.mount(f"{count}-{number}", prefix=enter) for number in (1, 2))
        said = subprocess.run([*enter, sys.executable, "-c", CROSS, one, two, rig.home / "new"],
                              env={"PYTHONPATH": rig.home}, stdout=subprocess.PIPE, text=True, check=True).stdout
        rig.expect(not said, f"with {count} ids, {said.strip()}")
