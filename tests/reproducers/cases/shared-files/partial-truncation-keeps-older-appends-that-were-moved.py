"""A file that is cut short keeps no record that lay beyond the cut, even if another mount closes an earlier write and a later append first."""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a") / "log", rig.mount("b") / "log"
    a.write_bytes(b"start\n")
    writer, log = os.open(b, os.O_WRONLY), os.open(b, os.O_WRONLY | os.O_APPEND)
    os.pwrite(writer, b"header\n", 6)
    with open(a, "ab") as file:
        file.write(b"old\n")
    cutter = os.open(a, os.O_WRONLY)
    os.ftruncate(cutter, 6)
    os.write(log, b"new\n")
    os.close(log), os.close(writer), os.close(cutter)
    found = a.read_bytes()
    rig.expect(b"old" not in found, f"a record that was closed before the truncation outlived it: {found}")
