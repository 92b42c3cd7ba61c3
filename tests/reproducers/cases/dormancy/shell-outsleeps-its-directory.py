"""A shell on a dormant mount finds its directory moved, or removed and reclaimed, just as one on a local disk finds it moved or removed."""
import subprocess

from sleepers import await_sleep

TIMEOUT = 200
SCRIPT = "read; stat -c %h .; ls; touch new; chmod 700 .; stat -c %a .; cd -P ..; ls; cd -P ..; ls"


def run(rig):
    rig.start(latency="5")
    a, disk = rig.mount("a"), rig.home / "disk"
    shells = {}
    for root in a, disk:
        for place in "from/moved", "outer/removed":
            (root / place).mkdir(parents=True)
            shells[root, place] = subprocess.Popen(["bash", "-c", SCRIPT], cwd=root / place, text=True,
                                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    await_sleep(rig, a)
    for root in rig.mount("b"), disk:
        subprocess.run("mkdir to; mv from/moved to; touch to/sibling to/moved/child; rm -r outer", shell=True, cwd=root, check=True)
    rig.umount("b")
    rig.tarn("gc", rig.url, check=True)
    for place in "outer/removed", "from/moved":
        here, there = (shells[root, place].communicate("\n")[0] for root in (a, disk))
        rig.expect(here == there, f"in {place}: {here!r}, and on a disk {there!r}")
    rig.umount("a")
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("fsck", rig.url, check=True)
