"""After a lapse whose last changes the steward has stored, a mount that has rejoined can rename those files, and its syncfs succeeds."""
import os
import subprocess
import time


def run(rig):
    rig.start()
    b = rig.mount("b")
    mounts = [rig.mount(name, "--rejoin") for name in ("chmod", "rename")]
    for mount in mounts:
        path = mount / f"by-{mount.name}/file"
        path.parent.mkdir()
        path.write_text("saved")
        time.sleep(2)
        if mount.name == "chmod":
            path.chmod(0o600)
        else:
            path.with_name("next").touch(0o600)
            path.with_name("next").write_text("saved")
            path.with_name("next").rename(path)
        rig.pause(mount.name)
    time.sleep(5 if os.environ.get("CONTROL") else 36)
    for mount in mounts:
        rig.resume(mount.name)
    time.sleep(4)
    for mount in mounts:
        name = f"by-{mount.name}/file"
        assert (b / name).read_text() == "saved" and (b / name).stat().st_mode & 0o777 == 0o600
        (mount / f"{name}.proof").write_text("it has rejoined")
        moves = [subprocess.run(["mv", name, f"{name}.moved"], cwd=mount, check=False).returncode for _ in range(2)]
        rig.expect(moves[0] == 0, f"after a {mount.name}, two tries to move the intact file gave {moves}")
        rig.expect(subprocess.run(["sync", "-f", mount], check=False).returncode == 0, "syncfs failed")
