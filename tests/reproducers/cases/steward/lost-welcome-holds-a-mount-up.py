"""A mount soon dials again if its link is reset at the steward's end before its welcome, though it does not hear of that.

Each round resets the link at another of the steward's first packets.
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
