"""A program writes a header and a new record. Its mount stalls for a few seconds, and another mount changes one byte of the header.

The program's next `read`, `fstat` and `lseek` do not show the file without the record. CONTROL=1 has the other mount write without a stall.
"""
import contextlib
import os
import time


def run(rig):
    rig.start(latency="5")
    other, own = rig.mount("other"), rig.mount("own")
    (other / "table").write_bytes(b"head")
    table = os.open(own / "table", os.O_RDWR)
    os.pwrite(table, b"HEAD", 0)
    os.pwrite(table, b" record", 4)
    if not os.environ.get("CONTROL"):
        rig.pause("own")
    with open(other / "table", "r+b") as file:
        file.write(b"x")
    rig.resume("own")
    time.sleep(2)
    ways = {"read": lambda: len(os.pread(table, 99, 0)), "fstat": lambda: os.fstat(table).st_size, "lseek": lambda: os.lseek(table, 0, os.SEEK_END)}
    for name, way in ways.items():
        with contextlib.suppress(OSError):
            size = way()
            rig.expect(size == 11, f"of 11 bytes, the writer's {name} showed {size}")
