"""A steward that has just relieved an unfit one hands over in its turn, if its own links have worked and then keep being reset."""
import subprocess
import time

from rig import BRIDGE, sh

TIMEOUT = 150
NAMES, FAULT = "abcde", 15
RULE = f"ip saddr != {BRIDGE} ip daddr != {BRIDGE} tcp flags & (syn | rst) == 0 numgen random mod 100 < 10 reject with tcp reset"
APPENDER = """
import contextlib, sys
while True:
    with contextlib.suppress(OSError), open(sys.argv[1], "a") as log:
        log.write("x" * 2000)
"""


def reset_links(rig, name):
    sh(*rig.host(name), "nft", f"""table ip resets {{
        chain i {{ type filter hook input priority 0; iifname eth0 {RULE}; }}
        chain o {{ type filter hook output priority 0; oifname eth0 {RULE}; }}
    }}""")


def run(rig):
    rig.start()
    for name in NAMES:
        subprocess.Popen(["python3", "-c", APPENDER, rig.mount(name) / "log"])
    time.sleep(2)
    reset_links(rig, "a")
    while not (successors := [name for name in NAMES[1:] if "now the steward" in rig.log(name)]):
        time.sleep(0.1)
    rig.heal("a")
    time.sleep(5)
    successor = successors[0]
    before = len(rig.log(successor))
    reset_links(rig, successor)
    time.sleep(FAULT)
    said = rig.log(successor)[before:]
    rig.expect("no longer the steward" in said, f"the steward stayed for {FAULT} s, and made {said.count('suspending a mount')} suspensions")
