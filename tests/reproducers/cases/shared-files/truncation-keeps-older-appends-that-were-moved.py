"""A file that is emptied keeps no record from before that call, even if another mount then closes an earlier write and an append of its own.

In the control the other mount only writes.
"""
import os


def emptied(a, b, name, appends):
    (a / name).write_bytes(b"")
    writer, log = os.open(b / name, os.O_WRONLY), os.open(b / name, os.O_WRONLY | os.O_APPEND)
    os.pwrite(writer, b"header\n", 0)
    with open(a / name, "ab") as file:
        file.write(b"old\n")
    emptier = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
    if appends:
        os.write(log, b"new\n")
    os.close(log), os.close(writer), os.close(emptier)
    return (a / name).read_bytes()


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    assert b"old" not in emptied(a, b, "control", appends=False), "the control failed"
    found = emptied(a, b, "log", appends=True)
    rig.expect(b"old" not in found, f"a record that was closed before the truncation outlived it: {found}")
