"""`--pid-file ../NAME` follows the daemon, even if the directory in which it was first started has gone."""
import json
import os


def run(rig):
    rig.start()
    mount, start = rig.home / "a", rig.home / "start"
    mount.mkdir(), start.mkdir()
    rig.tarn("mount", rig.url, mount, "--cache-size=0", "--pid-file=../a.pid", "--log-file=../a.log", check=True, prefix=["env", "-C", start])
    os.rmdir(start)
    heir = json.loads(rig.tarn("upgrade", mount, "--json", check=True).stdout)["pid"]
    rig.expect(int((rig.home / "a.pid").read_text()) == heir, "the pid file names the old daemon")
