"""A file is moved from one directory to another while `tarn create --from` walks the tree. The command must fail, or else the volume must
have the file under one name.
"""
import contextlib
import os
import subprocess
from pathlib import Path


def is_walking(process, directory):
    with contextlib.suppress(OSError):
        return any(link.readlink() == directory for link in Path(f"/proc/{process.pid}/fd").iterdir())


def run(rig):
    rig.start(latency="2")
    done, other, waiting = (rig.home / "tree" / name for name in ("done", "other", "waiting"))
    for directory in done, other, waiting:
        directory.mkdir(parents=True)
    for number in range(20_000):
        (other / str(number)).touch()
    (waiting / "job").write_text("text")

    command = subprocess.Popen([rig.binary, "create", "s3://b/imported", "--from", rig.home / "tree"], env=rig.env)
    while command.poll() is None and not is_walking(command, other):
        pass
    os.rename(waiting / "job", done / "job")
    if command.wait() == 0:
        mount = rig.mount("a", url="s3://b/imported")
        rig.expect(os.listdir(mount / "done") + os.listdir(mount / "waiting") == ["job"], "the import succeeded without the file")
