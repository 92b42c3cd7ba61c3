"""A member of a team restores a colleague's file, of the team's group and mode 0660. It keeps that group, and the change of owner is reported.

An export by somebody who cannot keep the group does not give its rights to their own.
"""
import os
import shutil
import subprocess

ALICE, BOB, OUTSIDER, TEAM, USERS = 1001, 1002, 1003, 2000, 100


def run(rig):
    rig.start(latency="2")
    (shared := rig.mount("a") / "shared").mkdir()
    os.chown(shared, ALICE, TEAM), shared.chmod(0o775)
    (path := shared / "payroll").write_text("secret")
    os.chown(path, BOB if os.environ.get("CONTROL") else ALICE, TEAM), path.chmod(0o660)
    subprocess.run(["sync", path], check=True)
    rig.tarn("snapshot", rig.url, "good", check=True)
    path.unlink()

    rig.binary = shutil.copy(rig.binary, rig.home)
    as_bob = ["setpriv", f"--reuid={BOB}", f"--regid={USERS}", f"--groups={TEAM}"]
    said = rig.tarn("restore", path, "--from", "good", prefix=as_bob, env={"HOME": str(rig.home)}, check=True)
    print(said.stdout, said.stderr)
    read = subprocess.run(["setpriv", f"--reuid={OUTSIDER}", f"--regid={USERS}", "--clear-groups", "cat", path], check=False, capture_output=True).stdout
    found = path.stat()
    rig.expect(not read, f"an outsider read {read}: the file has group {found.st_gid} and mode {found.st_mode & 0o777:o}")
    rig.expect((found.st_gid, found.st_mode & 0o777) == (TEAM, 0o660), "the team has lost its rights")
    rig.expect(os.environ.get("CONTROL") or "Lacks some attributes" in said.stderr, "the change of owner was not reported")

    (home := rig.home / "bob").mkdir(), os.chown(home, BOB, USERS)
    rig.tarn("export", f"{rig.url}@good", home / "copy", prefix=[*as_bob[:-1], "--clear-groups"], env={"HOME": str(home)}, check=True)
    mode = (home / "copy/shared/payroll").stat().st_mode & 0o777
    rig.expect(mode == 0o600, f"an export into another group has mode {mode:o}")
