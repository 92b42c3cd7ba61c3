"""Under daemons that may not trace their callers, a write with RWF_APPEND does not replace one that another mount has made at the same offset, and closed.

The daemons cannot tell these calls from the plain writes of untraced-writes-at-the-end-fail, so the later close may fail instead.
"""
import contextlib
import os


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name, prefix=rig.without_tracing()) for name in "ab"]
    (mounts[0] / "log").write_bytes(b"start\n")
    earlier, later = (os.open(mount / "log", os.O_WRONLY) for mount in mounts)
    os.pwritev(earlier, [b"one\n"], 0, os.RWF_APPEND), os.pwritev(later, [b"two\n"], 0, os.RWF_APPEND)
    os.close(earlier)
    with contextlib.suppress(OSError):
        os.close(later)
    log = (mounts[0] / "log").read_bytes()
    rig.expect(b"one\n" in log, f"a record that was closed is gone from {log}")
