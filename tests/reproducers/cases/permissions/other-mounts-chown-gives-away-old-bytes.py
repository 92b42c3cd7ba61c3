"""A secret is overwritten by a program that keeps its file open, and another mount then gives the file to a user or a group. They read the secret. A capability that it sets lands on the old bytes too.

Kind: security
Needs: plain use
Promise: 131, "A wider mode, new owner or capability never applies to a rewrite's old bytes."
Cause: as in `other-mounts-chmod-exposes-old-bytes`, and only read. Neither `Inodes::set_attributes` (fs/src/attributes.rs) nor the setting of
    `security.capability` (fs/src/xattr.rs) takes the file's write token, so the mount that has the rewrite staged is never asked to commit.
Fix: a change that grants anything takes the token first, in both places.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import struct
import subprocess
import time

WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC), b'redacted'); print(flush=True); os.read(0, 1)"
NET_RAW = struct.pack("<5I", 0x2000001, 1 << 13, 0, 0, 0)


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    writers = []
    for name in "chown", "chgrp", "setcap":
        (a / name).write_text("secret")
        os.chmod(a / name, 0o640)
        writers.append(subprocess.Popen(["python3", "-c", WRITER, a / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert writers[-1].stdout.readline()
    time.sleep(3)

    def stranger_reads(name):
        return subprocess.run(["cat", b / name], capture_output=True, user=2000, group=2000, extra_groups=[], cwd="/", check=False).stdout

    giver = a if os.environ.get("CONTROL") else b
    for name, ids in ("chown", (2000, -1)), ("chgrp", (-1, 2000)):
        assert stranger_reads(name) == b""
        os.chown(giver / name, *ids)
        rig.expect((found := stranger_reads(name)) == b"redacted", f"after a {name}, another user read {found}")
    os.setxattr(giver / "setcap", "security.capability", NET_RAW)
    rig.expect((b / "setcap").read_text() != "secret" or not os.listxattr(b / "setcap"), "the old bytes have the capability")
