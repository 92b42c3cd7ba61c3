"""A node that has been left behind keeps its directory's own name, and a filesystem that is mounted below the new path stays."""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/work/inner").mkdir(parents=True)
    (a / "old/work/point").mkdir()
    (a / "new").mkdir()
    rig.overlay(a)
    os.chdir(a / "old/work/inner")
    (b / "old/work").rename(b / "new/work")
    subprocess.run(["mount", "-t", "tmpfs", "none", a / "new/work/point"], check=True, cwd="/")
    (a / "new/work/point/file").touch()
    os.stat("..")
    path = os.readlink("/proc/self/cwd")
    rig.expect(path == str(a / "new/work/inner"), f"the kernel's path is {path[:200]}")
    rig.expect((a / "new/work/point/file").exists(), "the filesystem below the new path was detached")
