"""Another mount touches a file that is being written, and then changes its ctime. The commit still gets its own time, so `make` misses nothing.

CONTROL=1 touches nothing.
"""
import os
import time

STEPS = {
    "its chmod": lambda there, file: there.chmod(0o600),
    "its setxattr": lambda there, file: os.setxattr(there, "user.note", b"x"),
    "the writer's fchmod": lambda there, file: os.fchmod(file, 0o600),
}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, step in STEPS.items():
        for kind, flags in ("rewrite", os.O_TRUNC), ("write", 0):
            source, built = f"{name} {kind}.c", b / f"{name} {kind}.o"
            (a / source).write_bytes(b"old")
            file = os.open(a / source, os.O_WRONLY | flags)
            os.write(file, b"new")
            if not os.environ.get("CONTROL"):
                os.utime(b / source)
            step(b / source, file)
            time.sleep(0.05)
            built.write_bytes((b / source).read_bytes())
            time.sleep(0.05)
            os.close(file)
            assert (b / source).read_bytes() == b"new"
            is_due = (b / source).stat().st_mtime_ns > built.stat().st_mtime_ns
            rig.expect(is_due or built.read_bytes() == b"new", f"after a touch and {name}, a {kind} is older than what was built from the old bytes")
