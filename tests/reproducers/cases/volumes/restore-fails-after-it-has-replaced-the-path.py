"""A user's `tarn restore --replace` of a tree that has a read-only directory gives a status that matches what it has done."""
import os
import shutil
import subprocess

USER = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")


def run(rig):
    rig.start("--owner", "1000:1000", latency="1-3")
    a = rig.mount("a")
    subprocess.run([*USER, "sh", "-ec", "mkdir tree; echo old > tree/file"], cwd=a, check=True)
    rig.tarn("snapshot", rig.url, "old", check=True)
    mode = 755 if os.environ.get("CONTROL") else 555
    subprocess.run([*USER, "sh", "-ec", f"cd tree; echo new > file; mkdir module; touch module/file; chmod {mode} module"], cwd=a, check=True)
    binary = shutil.copy(rig.binary, rig.home / "tarn")  # Where that user can run it.
    done = subprocess.run([*USER, binary, "restore", a / "tree", "--from", "old", "--replace"], env=rig.env | {"HOME": "/nonexistent"}, check=False)
    found = (a / "tree/file").read_text().strip()
    rig.expect(found == ("new" if done.returncode else "old"), f"the restore exited with {done.returncode}, and the path has the {found} bytes")
