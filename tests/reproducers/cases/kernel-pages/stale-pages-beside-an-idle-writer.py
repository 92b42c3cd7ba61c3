"""A steward that wakes waits out a read-only mount that polls, though a writer that gave up its link joins again, if that writer is idle."""
import time
from pathlib import Path

from pollers import Outage
from rig import sh

STEWARD_ADDRESS = "0200C80A:"  # As /proc gives it.


def run(rig):
    rig.start("--read-only-keys", latency="5")
    outage = Outage(rig)
    (file := rig.mount("steward", env=outage.env) / "file").write_bytes(b"old")
    rig.mount("writer", env=outage.env)

    def links():
        sockets = map(str.split, Path(f"/proc/{rig.pids['writer']}/net/tcp").read_text().splitlines())
        return {here for _, here, there, *_ in sockets if there.startswith(STEWARD_ADDRESS)}

    time.sleep(6.5)  # Both mounts fall idle.
    with outage.polling() as reader:
        earlier = links()
        rig.pause("steward")
        # The writer's next heartbeat ends its link.
        sh(*rig.host("writer"), "nft", """table ip reset_once {
            chain o {
                type filter hook output priority 0;
                ip daddr 10.200.0.2 tcp flags & psh == psh numgen inc mod 1000000 == 0 reject with tcp reset;
            }
        }""")
        while links() <= earlier:
            time.sleep(0.005)
        rig.pause("writer")  # Or it would take over.
    look = rig.mapper(reader / "file")
    assert look() == b"old"
    rig.cut("reader")
    rig.resume("steward")
    time.sleep(0.05)
    rig.resume("writer")
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after the steward's close")
