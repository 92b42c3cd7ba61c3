"""Two suspended mounts replace a working steward, though one of them cannot reach the store. The steward lapses, and loses accepted writes.

Two mounts are cut off from the steward, and one of them from the store too. The other is then alone, which is a tie that the steward should win.

Cause: `mount/outcasts.rs` counts every suspended mount that answers, whether or not it could ever join a successor.
Fix: count only those that say that they have just read the head, and found themselves suspended by this steward.
CONTROL=1 cuts that mount off from everybody.
"""
import os
import subprocess
import time

from rig import BRIDGE, sh

WRITER = """
import os, sys, time
log = os.open(sys.argv[1] + '/log', os.O_WRONLY | os.O_CREAT)
os.write(log, b'accepted')
print(flush=True)
input()
os.fsync(log)
"""


def drop(rig, name, addresses):
    sh(*rig.host(name), "nft", f"""table ip cut {{
        chain i {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
        chain o {{ type filter hook output priority 0; ip daddr {{ {addresses} }} drop; }}
    }}""")


def run(rig):
    rig.start(latency="5")
    steward, lonely, storeless = map(rig.mount, ("steward", "lonely", "storeless"))
    for mount in steward, lonely, storeless:
        (mount / mount.name).write_text("it is at work")
    writer = subprocess.Popen(["python3", "-c", WRITER, steward], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    writer.stdout.readline()
    drop(rig, "storeless", "10.200.0.0/24" if os.environ.get("CONTROL") else f"10.200.0.2, {BRIDGE}")
    (steward / "storeless").write_text("this suspends it")
    (lonely / "lonely").write_text("it is still at work")
    drop(rig, "lonely", "10.200.0.2")
    (steward / "lonely").write_text("this suspends it")
    subprocess.Popen(["touch", lonely / "it needs a steward"])
    time.sleep(15)
    _, error = writer.communicate("\n")
    lapsed = [name for name in ("steward", "lonely", "storeless") if "has lapsed" in rig.log(name)]
    rig.expect(not error, f"an fsync on the steward's mount failed; lapsed: {lapsed}")
