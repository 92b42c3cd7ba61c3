"""A mount that is cut off from the majority does not suspend it, even if it is the first to take over.

The steward loses the store while one mount is cut off from all the others but the steward. A healthy mount keeps its lock.
Which mount is first is a race, so each is cut off in turn.
"""
import fcntl
import os
import subprocess
import threading
import time

from rig import BRIDGE

NAMES = "steward", "a", "b", "c", "d"


def cut_soon(rig, name, addresses):
    rules = f"""table ip cut {{
        chain i {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
        chain o {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }}
    }}"""
    return subprocess.Popen([*rig.host(name), "sh", "-c", 'sleep 0.5; nft "$0"; sleep 6; nft flush ruleset', rules])


def attempt(rig, number, lonely):
    rig.tarn("create", url := f"s3://b/volume{number}", check=True)
    names = {name: f"{name}{number}" for name in NAMES}
    mounts = {name: rig.mount(names[name], url=url) for name in NAMES}
    others = [name for name in NAMES[1:] if name != lonely]
    held = os.open(mounts[others[0]] / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(held, fcntl.LOCK_EX), os.fsync(held)
    wanted = os.open(mounts[lonely] / "lock", os.O_RDWR)
    threading.Thread(target=fcntl.flock, args=(wanted, fcntl.LOCK_EX), daemon=True).start()
    addresses = ", ".join(f"10.200.0.{list(rig.hosts).index(names[name]) + 2}" for name in others)
    # A child that is started during a cut would wait to close the descriptors that it inherits, so these are started before.
    cuts = [cut_soon(rig, names[lonely], addresses), cut_soon(rig, names["steward"], BRIDGE)]
    time.sleep(0.8)
    for name in NAMES[1:]:
        threading.Thread(target=(mounts[name] / name).write_text, args=("work",), daemon=True).start()
    for cut in cuts:
        cut.wait()
    time.sleep(2)
    try:
        os.pwrite(held, b"work", 0), os.fsync(held)
    except OSError as error:
        rig.expect(False, f"a mount that no fault struck lost its lock: {error}")


def run(rig):
    rig.start(latency="5")
    for number, lonely in enumerate(NAMES[1:]):
        attempt(rig, number, lonely)
        if rig.findings:
            return
