"""A shell sits in a directory on a dormant mount. Another mount moves it, changes its mode and removes it, and it is reclaimed.
The shell gets ESTALE, and never the old mode or the old parent. With CONTROL=1 the mount is awake, and it gets the new ones.
"""
import errno
import os
import subprocess

from sleepers import await_sleep


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "old/work").mkdir(parents=True)
    (a / "old/in-old").touch()
    shell = subprocess.Popen(["sh", "-c", "read go; stat -c %a .; ls .."], cwd=a / "old/work", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not os.environ.get("CONTROL"):
        await_sleep(rig, a)
    subprocess.run(["sh", "-ec", "mkdir new; touch new/in-new; mv old/work new; chmod 700 new/work; rmdir new/work"], cwd=rig.mount("b"), check=True)
    rig.umount("b")
    rig.tarn("gc", rig.url, check=True)
    found = [line.rpartition(": ")[2] for line in shell.communicate("\n", timeout=60)[0].splitlines()]
    rig.expect(found == (["700", "in-new"] if os.environ.get("CONTROL") else [os.strerror(errno.ESTALE)] * 2), f"its mode and the listing of .. are {found}")
