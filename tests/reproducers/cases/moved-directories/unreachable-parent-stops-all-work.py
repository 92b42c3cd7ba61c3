"""Work goes on in a directory that another mount has moved to where the daemon cannot go, and `..` is never the old parent.

The daemon has the rights of an ordinary user. Once it can reach the new parent, `..` leads there.
"""
import os
import shutil
import subprocess

from ordinary_rights import ordinary_rights


def outcome(call):
    try:
        return call()
    except OSError as error:
        return error.strerror


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a", env=ordinary_rights(rig)), rig.mount("b")

    def move(name, hide):
        (a / name / "old/work").mkdir(parents=True)
        (a / name / "new/inner").mkdir(parents=True)
        (a / name / "old/sibling").touch()
        os.chdir(a / name / "old/work")
        (b / name / "old/work").rename(b / name / "new/inner/work")
        hide(a / name / "new", b / name / "new")
        rig.expect((found := outcome(os.listdir)) == [], f"{name}: a listing gave {found}")
        rig.expect(not os.path.exists("../sibling"), f"{name}: .. is the old parent")

    def works(name, reveal):
        rig.expect(not (failure := outcome(lambda: os.mkdir("made"))), f"{name}: mkdir gave {failure}")
        reveal()
        rig.expect((found := outcome(lambda: os.listdir(".."))) == ["work"], f"{name}: afterwards .. gave {found}")
        rig.expect(outcome(os.getcwd) == str(a / name / "new/inner/work"), f"{name}: afterwards the path is wrong")

    move("private", lambda _, there: (os.chown(there, 1000, 1000), os.chmod(there, 0o700)))
    works("private", lambda: os.chmod(b / "private/new", 0o755))
    move("covered", lambda here, _: subprocess.run(["mount", "-t", "tmpfs", "none", here], check=True))
    works("covered", lambda: subprocess.run(["umount", a / "covered/new"], check=True))
    move("removed", lambda _, there: shutil.rmtree(there))
