"""Neither a new owner, a new group nor a capability from another mount applies to bytes that a program has overwritten and not yet closed."""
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
