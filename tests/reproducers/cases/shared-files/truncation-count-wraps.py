"""A write destroys no later append, even if it stays uncommitted while another mount truncates its file exactly 65,536 times.

A file's version counts truncations in 16 bits, so a commit may not rely on that count.
"""
import contextlib
import os

TIMEOUT = 400


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    for count in 3, 65536:
        name = str(count)
        (b / name).write_bytes(b"old bytes")
        writer = os.open(a / name, os.O_WRONLY)
        os.write(writer, b"mine")
        for _ in range(count):
            os.truncate(b / name, 0)
        with open(b / name, "ab") as log:
            log.write(b"record")
        with contextlib.suppress(OSError):
            os.close(writer)
        log = (b / name).read_bytes()
        rig.expect(b"record" in log, f"after {count} truncations the log is {log}")
