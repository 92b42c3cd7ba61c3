"""SIGTERM comes while `tarn restore DIR --replace` exchanges the names in a mount's own directory. All of them are restored, or none."""
import collections
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    paths = [a / f"{number:03}" for number in range(200)]
    for path in paths:
        path.write_text("earlier")
    rig.tarn("snapshot", rig.url, "good", check=True)
    for path in paths:
        path.write_text("later")

    restore = subprocess.Popen([rig.binary, "restore", a, "--from", "good", "--replace"], env=rig.env)
    while restore.poll() is None and paths[5].read_text() == "later":
        pass
    if not os.environ.get("CONTROL"):
        restore.terminate()
    restore.wait()
    found = collections.Counter(path.read_text() for path in paths)
    rig.expect(len(found) == 1, f"the files are {dict(found)}, beside {len(os.listdir(a)) - len(paths)} hidden names")
