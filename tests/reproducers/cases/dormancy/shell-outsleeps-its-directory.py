"""A shell on a dormant mount finds its directory moved, just as one on a local disk does. In one that has been removed and reclaimed, it gets ESTALE and can leave by a path."""
import errno
import os
import subprocess

from sleepers import await_sleep

TIMEOUT = 200
SCRIPT = "read; stat -c %h .; ls; touch new; chmod 700 .; stat -c %a .; cd -P ..; ls; cd -P ..; ls"


def sit(place, script):
    place.mkdir(parents=True)
    return subprocess.Popen(["bash", "-c", script], cwd=place, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def run(rig):
    rig.start(latency="5")
    a, disk = rig.mount("a"), rig.home / "disk"
    shells = {root: sit(root / "from/moved", SCRIPT) for root in (a, disk)}
    stranded = sit(a / "outer/removed", f"read; stat -c %h .; ls; touch new; chmod 700 .; ls ..; cd {a}/to; ls sibling")
    await_sleep(rig, a)
    for root in rig.mount("b"), disk:
        subprocess.run("mkdir to; mv from/moved to; touch to/sibling to/moved/child; rm -rf outer", shell=True, cwd=root, check=True)
    rig.umount("b")
    rig.tarn("gc", rig.url, check=True)
    *refusals, listing = stranded.communicate("\n")[0].splitlines()
    rig.expect([line.rpartition(": ")[2] for line in refusals] == [os.strerror(errno.ESTALE)] * 5 and listing == "sibling", f"in the removed one: {refusals}, {listing}")
    here, there = (shells[root].communicate("\n")[0] for root in (a, disk))
    rig.expect(here == there, f"in the moved one: {here!r}, and on a disk {there!r}")
    rig.umount("a")
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("fsck", rig.url, check=True)
