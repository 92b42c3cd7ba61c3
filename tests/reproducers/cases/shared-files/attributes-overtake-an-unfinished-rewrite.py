"""A mode or an owner that is set during a rewrite never opens the old bytes to anybody, even if nothing has been written yet or another program sets it."""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, command in ("own", None), ("mode", "chmod 644"), ("owner", "chown 1000"), ("group", "chgrp 1000"):
        (a / name).touch(0o640)
        (a / name).write_bytes(b"private")
        # It starts before the open, since its `exec` would close a duplicate.
        other = subprocess.Popen(["sh", "-c", f'read go; {command or "true"} "$0"', a / name], stdin=subprocess.PIPE)
        file = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
        other.communicate(b"\n")
        if not command:
            os.fchmod(file, 0o644)
        found = (b / name).stat()
        assert (found.st_mode & 0o777, found.st_uid, found.st_gid) != (0o640, 0, 0), "the change was not made"
        rig.expect((b / name).read_bytes() != b"private", f"{name}: another mount has the old bytes under the new attributes")
        os.close(file)
