"""A steward whose connections to the other mounts keep being reset hands over, and so holds them up only briefly."""
import subprocess
import time

from rig import BRIDGE, sh

TIMEOUT = 150
FAULT, BOUND = 20, 6  # 2.5 s are promised
RULE = f"iifname eth0 ip saddr != {BRIDGE} ip daddr != {BRIDGE} tcp flags & (syn | rst) == 0 numgen random mod 100 < 10 reject with tcp reset"
APPENDER = """
import sys, time
end, longest = time.monotonic() + float(sys.argv[2]), 0
while (began := time.monotonic()) < end:
    try:
        with open(sys.argv[1], "a") as log:
            log.write("x" * 2000)
    except OSError:
        time.sleep(.1)
    longest = max(longest, time.monotonic() - began)
print(longest)
"""


def run(rig):
    rig.start()
    rig.mount("steward")
    points = [rig.mount(name) for name in "abcd"]
    appenders = [subprocess.Popen(["python3", "-c", APPENDER, point / "log", str(FAULT + 2)], stdout=subprocess.PIPE) for point in points]
    time.sleep(2)
    sh(*rig.host("steward"), "nft", f"""table ip resets {{
        chain i {{ type filter hook input priority 0; {RULE}; }}
        chain o {{ type filter hook output priority 0; {RULE.replace("iifname", "oifname")}; }}
    }}""")
    time.sleep(FAULT)
    rig.heal("steward")
    longest = max(float(appender.communicate()[0]) for appender in appenders)
    rig.expect(longest < BOUND, f"an append on a healthy mount took {longest:.1f} s")
