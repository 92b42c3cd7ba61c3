"""A copy of a prefix is put back while a mount that is not the steward is stalled. That mount does not go on in the copy (promises 94 and 197).

Inode numbers have been given out again, so the `rm *` of a shell that sat in it would remove another mount's file.
"""
import shutil
import subprocess
import time


def run(rig):
    rig.start(latency="2")
    prefix, backup = rig.home / "store/b.d/v.d", rig.home / "backup"
    rig.mount("steward")
    a = rig.mount("a")
    rig.pause("store")
    shutil.copytree(prefix, backup)
    rig.resume("store")
    (rig.mount("b") / "scratch").mkdir()
    rig.umount("b").check_returncode()
    shell = subprocess.Popen(["sh", "-c", "while read go; do rm -f *; echo; done"], cwd=a / "scratch", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    time.sleep(3)
    rig.pause("a")
    rig.kill("steward")
    for stored in prefix.rglob("*.o"):
        stored.unlink()
    shutil.copytree(backup, prefix, dirs_exist_ok=True)

    work = rig.mount("c") / "work"
    work.mkdir()
    (work / "thesis").write_text("thesis")
    rig.resume("a")
    for _ in range(3):
        shell.stdin.write(b"\n")
        shell.stdout.readline()
        time.sleep(2)
    rig.expect((work / "thesis").exists(), "`rm *` in the stalled mount's scratch/ has removed work/thesis, which another mount had closed")
