"""A file's old bytes keep their capabilities until a rewrite is committed."""
import os
import struct

NAME = "security.capability"


def run(rig):
    def expect_old(when):
        found = (b / "ping").read_bytes(), os.listxattr(b / "ping")
        rig.expect(found == (b"old", [NAME]), f"{when}, the bytes and attributes are {found}")

    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "ping").write_bytes(b"old")
    os.setxattr(a / "ping", NAME, struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0))
    with open(a / "ping") as file:
        os.fsync(file)
    os.open(a / "ping", os.O_WRONLY | (0 if os.environ.get("CONTROL") else os.O_TRUNC))
    expect_old("during the rewrite")
    rig.kill("a")
    expect_old("after a crash")
