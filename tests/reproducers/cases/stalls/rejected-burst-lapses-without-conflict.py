"""A mount that is cut off amid a burst carries on with all of it, if the others work elsewhere.

That goes for a member and for the steward, and whether the firewall drops its packets or closes its port.
"""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from held_logs import carries_on
from rig import sh

REJECT = """table ip cut {
    chain i { type filter hook input priority 0; iifname eth0 ip protocol tcp reject with tcp reset; }
    chain o { type filter hook output priority 0; oifname eth0 tcp flags & rst == 0 drop; }
}"""


def burst(directory, done):
    count = 0
    while not done.is_set():
        os.symlink("target", directory / str(count))
        count += 1
    return count


def cut(rig, rejects, place):
    scene = f"{'reject' if rejects else 'drop'}{place}"
    rig.url = f"s3://b/{scene}"
    rig.tarn("create", rig.url, check=True)
    mounts = [rig.mount(f"{scene}-{name}") for name in "abc"]
    victim, other, done = mounts[place], mounts[2], threading.Event()
    # Their keys lie on either side of the burst's.
    for name in "before", "burst", "after":
        (victim / name).mkdir(), (victim / name / "file").write_text("")
    made = ThreadPoolExecutor().submit(burst, victim / "burst", done)
    time.sleep(0.3)
    sh(*rig.host(victim.name), "nft", REJECT) if rejects else rig.cut(victim.name)
    done.set()
    for name in "before", "after":
        os.listdir(other / name), (other / name / "file").write_text("work")
    time.sleep(1)
    rig.heal(victim.name)
    if rig.expect(carries_on(victim), f"{scene}: the mount lapsed, though nobody had used its keys"):
        rig.expect(made.result() + 1 == len(os.listdir(other / "burst")), f"{scene}: the burst is not whole")
    for mount in mounts:
        rig.kill(mount.name)


def run(rig):
    rig.start(latency="5")
    for rejects in False, True:
        for place in 0, 1:
            cut(rig, rejects, place)
