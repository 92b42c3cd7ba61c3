"""If a link is reset at the steward's end between a mount's join and its welcome, and the mount does not hear of it, that mount waits for 15 s.

It sends nothing until it is welcomed, so it finds out only at `WELCOME_DEADLINE`. It could send heartbeats meanwhile.
Each round resets the link at another of the steward's first packets. Those before and after the welcome cost under 2 s.
"""
import time

from rig import sh

BOUND = 12


def run(rig):
    rig.start(latency="60")
    rig.mount("steward")
    for packet in range(6):
        name = f"m{packet}"
        rig.host(name)
        sh(*rig.host("steward"), "nft", f"""table ip resets {{
            chain o {{
                type filter hook output priority 0;
                ip daddr 10.200.0.{len(rig.hosts) + 1} tcp flags & psh == psh numgen inc mod 1000000 == {packet} reject with tcp reset;
            }}
        }}""")
        began = time.monotonic()
        rig.mount(name)
        took = time.monotonic() - began
        rig.heal("steward")
        if not rig.expect(took < BOUND, f"one reset, at packet {packet}, made mounting take {took:.1f} s"):
            break
