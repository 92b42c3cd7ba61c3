"""Times `tarn copy` and `tarn detach` on a small volume, one of many files, and one of many bytes.

It is a measurement and no case: `TARN_FIGURES=FILE tests/reproducers/run BINARY tests/reproducers/time_copy.py`.
"""
import os
import subprocess
import time

from rig import sh

TIMEOUT = 1200


def time_commands(rig, files, size):
    def timed(label, *argv):
        began = time.monotonic()
        command = subprocess.Popen([rig.binary, *argv, "--json"], env=rig.env, stdout=subprocess.PIPE, text=True)
        _, status, usage = os.wait4(command.pid, 0)
        assert status == 0
        with open(os.environ["TARN_FIGURES"], "a") as figures:
            print(f"{files} files of {size}: {label}: {time.monotonic() - began:.2f} s, {usage.ru_maxrss >> 10} MiB, {command.stdout.read()}", end="", file=figures)

    (tree := rig.home / f"tree-{files}").mkdir()
    sh("mount", "-t", "tmpfs", "-o", "nr_inodes=0", "tree", tree)
    for number in range(files // 100):
        (directory := tree / f"{number // 100}/{number % 100}").mkdir(parents=True)
        for name in range(100):
            (directory / str(name)).write_bytes(os.urandom(size))
    url = f"s3://b/of-{files}"
    rig.tarn("create", url, "--from", tree, check=True, timeout=600)
    sh("umount", tree)
    timed("copy", "copy", url, f"{url}-copy")
    timed("with nothing new", "copy", url, f"{url}-copy")
    mount = rig.mount("writer", url=url)
    for name in range(5):
        (mount / f"0/{name}/7").write_text("edited")
    timed("after five edits", "copy", url, f"{url}-copy")
    rig.umount("writer")
    rig.tarn("fsck", f"{url}-copy", "--data", check=True, timeout=600)
    rig.tarn("destroy", f"{url}-copy", "--yes", check=True)
    rig.tarn("fork", url, f"{url}-fork", check=True)
    timed("detach", "detach", f"{url}-fork")
    rig.tarn("destroy", url, "--yes", check=True)
    rig.tarn("fsck", f"{url}-fork", "--data", check=True, timeout=600)


def run(rig):
    rig.start()
    for files, size in (1000, 1000), (60_000, 50_000), (1_000_000, 100):
        time_commands(rig, files, size)
