"""A dormant daemon can be upgraded, or killed and replaced, under a shell whose directory has gone. No heir carries on across a rollback."""
import os
import signal
import subprocess

from sleepers import await_sleep

TIMEOUT = 200


def run(rig):
    rig.start(latency="5")
    mounts = {"upgraded": rig.mount("upgraded"), "killed": rig.mount("killed", "--restart")}
    (mounts["killed"] / "gone").mkdir()
    shells = [subprocess.Popen(["bash", "-ec", f"read; stat . 2>&1 | grep -c Stale; cd {mount}; echo text >{name}"], cwd=mount / "gone", text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
              for name, mount in mounts.items()]
    rig.tarn("create", "s3://b/rolled", check=True)
    rig.tarn("snapshot", "s3://b/rolled", "empty", check=True)
    rolled = rig.mount("rolled", url="s3://b/rolled")
    (rolled / "file").write_text("text")
    await_sleep(rig, rolled, *mounts.values())

    other = rig.mount("other")
    (other / "gone").rmdir()
    (other / "saved").write_text("text")
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("upgrade", mounts["upgraded"], check=True)
    os.kill(rig.pids["killed"], signal.SIGKILL)
    for name, shell in zip(mounts, shells, strict=True):
        rig.expect(shell.communicate("\n")[0] == "1\n" and (other / name).read_text() == "text\n", f"the shell on the {name} mount failed")

    rig.tarn("rollback", "s3://b/rolled", "--to", "empty", check=True)
    rig.expect(rig.tarn("upgrade", rolled).returncode != 0, "an upgrade across a rollback succeeded")
    rig.expect(subprocess.run(["mkdir", rolled / "new"], check=False).returncode != 0, "a mount from before the rollback wrote")
