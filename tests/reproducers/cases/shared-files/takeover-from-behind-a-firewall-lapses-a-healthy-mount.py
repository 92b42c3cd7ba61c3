"""A daemon of f13bc70f is the steward. A member that can dial the others, but that none can dial, loses a file's writes. A healthy mount then lapses.

Kind: hang-or-lapse
Promise: a mount that never stalls, and reaches the store and a working steward, does not lapse.
Cause: before it takes over for a loss, a mount finds out only whether it reaches the others, and not whether they reach it.
"""
import os
import signal
import time

from rig import sh


def run(rig):
    rig.start(latency="5")
    this, rig.binary = rig.binary, os.environ["LAST_TARN"]
    steward = rig.mount("steward")
    rig.binary = this
    a = rig.mount("a", "--restart")
    sh(*rig.host("a"), "nft", "table ip wall { chain i { type filter hook input priority 0; iifname != lo tcp flags syn / syn,ack drop; }; }")
    for mount in steward, a:
        os.write(os.open(mount / f"of-{mount.name}", os.O_WRONLY | os.O_CREAT), b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(38)
    rig.expect("has lapsed" not in rig.log("steward"), "the healthy mount lapsed")
