"""107: git commits from each mount in turn, while idle mounts are killed."""
import os
import random
import subprocess
import time


def run(rig):
    rig.start(latency="2-10")
    tops, end = {name: rig.mount(name) for name in "abc"}, time.monotonic() + 60

    def git(top, *argv):
        return subprocess.run(["git", "-c", "user.name=a", "-c", "user.email=a@b", *argv], cwd=top, check=True, stdout=subprocess.PIPE, text=True).stdout
    git(tops["a"], "init", "-q")
    while time.monotonic() < end:
        one, other, third = random.sample(list(tops), 3)
        for _ in range(3):
            (path := tops[one] / random.choice("xyz") / random.choice("abcd")).parent.mkdir(exist_ok=True)
            path.unlink() if path.exists() and random.random() < .3 else path.write_text(f"{random.random():.9f}")
        os.fsync(fd := os.open(tops[one], os.O_RDONLY)), os.close(fd)
        if random.random() < .2:
            rig.kill(victim := random.choice([one, third])), rig.mount(victim)
        quick = git(tops[other], "status", "--porcelain")
        rig.expect(quick == git(tops[third], "--no-optional-locks", "status", "--porcelain"), "two mounts differ")
        if random.random() < .5:
            git(tops[other], "add", "-A"), git(tops[other], "commit", "-qm.", "--allow-empty")
    git(tops["a"], "gc", "-q"), git(tops["b"], "fsck", "--full")
