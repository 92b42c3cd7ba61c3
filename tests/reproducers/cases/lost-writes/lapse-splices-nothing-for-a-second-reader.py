"""Each descriptor that has read the start of a deferred close's bytes gets `EIO` once a lapse has taken that close back."""
import subprocess
import sys
import time

from held_logs import HeldLog, sync

HALF = 1000
READER = f"""
import os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
for _ in sys.stdin:
    try:
        print(os.read(file, {HALF}).decode(), flush=True)
    except OSError as error:
        print(error.strerror, flush=True)
"""


def read(reader):
    reader.stdin.write(b"\n")
    return reader.stdout.readline().strip()


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    a = rig.mount("a", env=log.env)
    (a / "build").mkdir()
    (a / "build/output").write_bytes(b"o" * 2 * HALF)
    rig.tarn("rebuildable", a / "build", check=True)
    sync(a)
    readers = [subprocess.Popen([sys.executable, "-c", READER, a / "build/output"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for _ in range(2)]
    assert all(reader.stdout.readline() for reader in readers)
    log.hold()
    (a / "build/output").write_bytes(b"n" * 2 * HALF)
    assert list(map(read, readers)) == [b"n" * HALF] * 2
    rig.cut("a", store=False)
    with log.stall(a):
        assert (rig.mount("b") / "build/output").read_bytes() == b"o" * 2 * HALF, "the change was stored"
        rig.heal("a")
    deadline = time.monotonic() + 60
    while "this mount has lapsed" not in rig.log("a"):
        assert time.monotonic() < deadline, "the mount has not lapsed"
        time.sleep(0.1)
    for name, reader in zip(("first", "second"), readers, strict=True):
        rest = read(reader)
        rig.expect(rest == b"Input/output error", f"the {name} reader got {HALF} new bytes, and then {rest[:5]}")
