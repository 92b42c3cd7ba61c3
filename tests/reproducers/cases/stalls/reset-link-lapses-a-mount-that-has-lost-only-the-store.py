"""A mount that cannot reach the store never dials its steward again once their connection has been reset. So it lapses and loses its unsynced writes. The cut alone costs only time.

Kind: broken-promise
Needs: rare (two faults on one mount: a cut from the store alone for over 30 s, and a second of resets, as one change of a firewall can bring)
Promise: 66, "After a stall of under 30 s a mount has its files, locks and changes". Its exception for two faults is about a change that loses its second copy, and none does here.
Cause: read, not traced. After `handle_link_end` (coordination/src/election.rs), a mount dials only in `consider`, after a read of the head.
Fix: as for `brief-stall-lapses-a-mount-that-has-lost-only-the-store`: dial the last steward too while the head cannot be read.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess
import time

from rig import sh

WRITER = """
import os, sys
os.write(file := os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"work")
print(flush=True)
input()
try:
    os.fsync(file)
except OSError as error:
    print(error.strerror)
"""


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")  # noqa: F841
    writer = subprocess.Popen(["python3", "-c", WRITER, b / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert writer.stdout.readline()
    time.sleep(2)
    rig.cut("b", peers=False)
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        sh(*rig.host("b"), "nft", "table ip blip { chain i { type filter hook input priority 0; ip saddr 10.200.0.2 meta l4proto tcp reject with tcp reset; }; }")
        time.sleep(1)
        sh(*rig.host("b"), "nft", "delete table ip blip")
    time.sleep(40)
    rig.heal("b")
    time.sleep(3)
    said = writer.communicate("\n")[0].strip()
    rig.expect(not said and "has lapsed" not in rig.log("b"), f"the mount lapsed, and fsync said `{said}`")
