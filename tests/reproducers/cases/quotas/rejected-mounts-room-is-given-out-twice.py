"""The uncommitted writes of a stalled mount keep their room even if a firewall makes its port look closed, since it can still come back."""
import contextlib
import subprocess
import time

from rig import sh

QUOTA, SIZE = 10 << 20, 8 << 20
WRITER = f"""
import sys
with open(sys.argv[1], "wb", buffering=0) as staged:
    staged.write(bytes({SIZE}))
    print(flush=True)
    input()
"""


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    # If this process had the file, each program that it starts would wait for the stalled mount.
    writer = subprocess.Popen(["python3", "-c", WRITER, b / "staged"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    time.sleep(1)
    rig.pause("b")
    sh(*rig.host("b"), "nft", "table ip refuse { chain i { type filter hook input priority 0; ip protocol tcp reject with tcp reset; }; }")
    # This needs a lease of b's, so it returns once b is suspended.
    (a / "staged").chmod(0o600)
    for _ in range(15):
        with contextlib.suppress(OSError):
            (a / "other").write_bytes(bytes(SIZE))
        time.sleep(0.2)
    rig.heal("b")
    rig.resume("b")
    writer.communicate(b"\n")
    total = sum(path.stat().st_size for path in a.iterdir())
    rig.expect(SIZE <= total <= QUOTA + (1 << 20), f"a volume with a quota of {QUOTA} holds {total} bytes")
