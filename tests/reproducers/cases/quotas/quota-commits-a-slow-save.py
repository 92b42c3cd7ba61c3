"""Under a quota with room to spare, a save by `ftruncate` and `write` is not committed half-way, however long it takes.

Another mount sees the old bytes meanwhile, `df` changes nothing, and a crash leaves the old bytes. That goes for a file with holes too.
"""
import os
import time

SIZES = {"small": (100, 0), "large": (3_000_000, 0), "sparse": (3_000_000, 5_000_000)}


def run(rig):
    rig.start("--quota", "1GB", latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    a.chmod(0o1777)
    os.seteuid(1000)
    for name, (size, hole) in SIZES.items():
        (a / name).write_bytes(b"o" * size)
        os.truncate(a / name, size + hole)
    for name in SIZES:
        descriptor = os.open(a / name, os.O_WRONLY)
        os.ftruncate(descriptor, 0)
        os.write(descriptor, b"new")
    os.statvfs(a)
    time.sleep(2)
    os.seteuid(0)
    for when in "during its save", "after a crash":
        for name, (size, hole) in SIZES.items():
            seen = (b / name).read_bytes()
            rig.expect(seen == b"o" * size + bytes(hole), f"{when}, the {name} file has {len(seen)} bytes")
        if "a" in rig.pids:
            rig.kill("a")
