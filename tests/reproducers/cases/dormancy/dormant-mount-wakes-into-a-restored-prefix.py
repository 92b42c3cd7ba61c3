"""A volume's prefix is copied as a backup. Later the prefix is lost, and the backup is restored into it while a mount is dormant.

Inode numbers are given out again, so that mount must not wake: `rm *` in a shell that sat in it removes no other mount's file (promises 94 and 197).
Nor does it wake later, once the restored volume has been changed more often than the lost one.
"""
import shutil
import subprocess
import time

TIMEOUT = 400


def restore_beside_a_sleeper(rig, *flags):
    """Returns a function that has the sleeper's shell run `rm *`."""
    rig.start(latency="2")
    prefix, backup = rig.home / "store/b.d/v.d", rig.home / "backup"
    (rig.mount("a") / "file").write_text("file")
    rig.umount("a").check_returncode()
    shutil.copytree(prefix, backup)

    scratch = rig.mount("a", *flags) / "scratch"
    scratch.mkdir()
    shell = subprocess.Popen(["sh", "-c", "while read go; do rm -f *; echo; done"], cwd=scratch, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    while "is dormant" not in rig.log("a"):
        time.sleep(1)
    time.sleep(2)
    for stored in prefix.rglob("*.o"):
        stored.unlink()
    shutil.copytree(backup, prefix, dirs_exist_ok=True)

    work = rig.mount("b") / "work"
    work.mkdir()
    (work / "thesis").write_text("thesis")

    def remove():
        shell.stdin.write(b"\n")
        shell.stdout.readline()
        rig.expect((work / "thesis").exists(), "`rm *` in the dormant mount's scratch/ has removed work/thesis, which another mount had closed")

    return remove


def catch_up(rig):
    """Each mount replaces the head several times."""
    for _ in range(40):
        rig.umount("b").check_returncode()
        rig.mount("b")


def run(rig):
    remove = restore_beside_a_sleeper(rig)
    remove()
    catch_up(rig)
    remove()
