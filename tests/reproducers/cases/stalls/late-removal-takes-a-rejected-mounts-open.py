"""A mount that comes back from a stall does not take away a file that another opened for writing just as the steward crashed, though a firewall rejects the opener.

Only the steward has heard of the open, and its successor finds the opener's port closed. The removal came first, so the open has made a new file.
What the program then writes is at the file's path, unless its mount has lapsed with that create, and the write has failed.
"""
import contextlib
import os
import subprocess
import threading
import time

from held_logs import expect_loud_lapse
from rig import sh

WRITER = 'read word; exec 3>> "$0"; echo; read word; echo new >&3'
PEERS, WITNESSES = "10.200.0.2-10.200.0.254", "10.200.0.5-10.200.0.7"


def firewall(rig, name, hook, rule):
    sh(*rig.host(name), "nft", f"table ip cut {{ chain {hook}s {{ type filter hook {hook} priority 0; {rule}; }}; }}")


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    rig.mount("steward")
    remover, opener, witness = rig.mount("remover", env=held), rig.mount("opener"), rig.mount("witness")
    rig.mount("spare"), rig.mount("another")
    (remover / "out").write_text("old")
    writer = subprocess.Popen(["bash", "-c", WRITER, opener / "out"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    may_store.clear()
    os.unlink(remover / "out")
    rig.pause("remover")
    (opener / "out").exists()
    time.sleep(0.5)
    # What the steward passes on to the others is still on its way when it crashes.
    firewall(rig, "steward", "output", f"ip daddr {WITNESSES} tcp flags & rst == 0 drop")
    writer.stdin.write(b"open\n")
    writer.stdout.readline()
    rig.kill("steward")
    rig.pause("opener")
    firewall(rig, "opener", "input", f"ip saddr {PEERS} meta l4proto tcp reject with tcp reset")
    firewall(rig, "steward", "input", f"ip saddr {PEERS} meta l4proto tcp reject with tcp reset")
    os.listdir(witness)
    may_store.set()
    rig.resume("remover")

    def go_on():
        with contextlib.suppress(OSError):
            (remover / "afterwards").write_text("")

    going_on = threading.Thread(target=go_on)
    going_on.start(), going_on.join(5)
    rig.heal("opener")
    rig.resume("opener")
    writer.communicate(b"write\n")
    going_on.join()
    found = (witness / "out").read_text() if (witness / "out").exists() else None
    if writer.returncode:
        expect_loud_lapse(rig, opener)
        rig.expect(not found, f"the write failed, and the file holds {found!r}")
    else:
        rig.expect(found == "new\n", f"the write succeeded, and the file holds {found!r}")
