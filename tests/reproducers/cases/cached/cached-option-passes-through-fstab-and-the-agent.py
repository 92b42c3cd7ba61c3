"""A mount that fstab or the agent makes is a cached one if it was asked for, and only then."""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import cached

TRIES = 10


def answers_by_itself(rig, point):
    """Whether any `stat` returns while the daemon is stopped. A life can end just before it."""
    rig.pids["point"] = int((rig.home / "pid").read_text())
    for _ in range(TRIES):
        cached.warm(point, point / "file")
        with ThreadPoolExecutor() as pool:
            rig.pause("point")
            has_returned = bool(wait([pool.submit(os.stat, point / "file")], 0.2).done)
            rig.resume("point")
        if has_returned:
            return True
    return False


def run(rig):
    rig.start(latency="5")
    (rig.mount("there") / "file").write_text("text")
    (point := rig.home / "point").mkdir()
    host, socket = rig.host("point"), rig.home / "agent/socket"
    (helper := rig.home / "mount.tarn").symlink_to(rig.binary)
    subprocess.Popen([*host, rig.binary, "agent", "--socket", socket], env=rig.env)
    while rig.tarn("agent", "list", "--socket", socket).returncode:
        time.sleep(0.05)

    def by_fstab(options):
        subprocess.run([*host, helper, rig.url, point, "-o", ",".join(options)], env=rig.env, check=True)

    def by_the_agent(options):
        rig.tarn("mount", rig.url, point, *(f"--{option}" for option in options), env={"TARN_AGENT": str(socket)}, check=True)

    for mount in by_fstab, by_the_agent:
        for asked in ["cached"], []:
            mount(["cache-size=0", f"log-file={rig.home}/log", f"pid-file={rig.home}/pid", *asked])
            rig.expect(answers_by_itself(rig, point) == bool(asked), f"{mount.__name__}: wrong with the options {asked}")
            rig.tarn("umount", point, check=True)
