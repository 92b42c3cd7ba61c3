"""A daemon with `--restart` is killed while `tarn restore --replace` sets attributes. Whether or not that succeeds, every file has its owner and mode."""
import os
import subprocess
import time
from pathlib import Path


def run(rig):
    (tree := rig.home / "tree/src").mkdir(parents=True)
    for number in range(1000):
        (path := tree / str(number)).write_text("work")
        os.chown(path, 1000, 1000), path.chmod(0o755)
    rig.start("--from", tree.parent, latency="2")
    rig.tarn("snapshot", rig.url, "good", check=True)
    a = rig.mount("a", "--restart")
    for _ in range(12):
        restore = subprocess.Popen([rig.binary, "restore", a / "src", "--from", "good", "--replace"], env=rig.env)
        while restore.poll() is None and not has_begun_naming(a):
            time.sleep(0.002)
        if not os.environ.get("CONTROL"):
            os.kill(int(Path(f"{a}.pid").read_text()), 9)
        status = restore.wait()
        found = {(it.st_uid, oct(it.st_mode & 0o777)) for it in map(Path.stat, (a / "src").iterdir())}
        if not rig.expect(found == {(1000, "0o755")}, f"the restore exited with {status}, and left owners and modes {found}"):
            return


def has_begun_naming(root):
    try:
        return any(root.glob(".tarn-restore-*/.tarn-unfinished-*/2/0"))
    except OSError:
        return False
