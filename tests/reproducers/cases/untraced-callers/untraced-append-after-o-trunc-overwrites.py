"""Under daemons that may not trace their callers, two mounts open one file with O_TRUNC, and then each adds a record with RWF_APPEND. The first to be closed stays."""
import contextlib
import os


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name, prefix=rig.without_tracing()) for name in "ab"]
    files = []
    for mount in mounts:
        files.append(os.open(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
        os.close(os.dup(files[-1]))
    earlier, later = files
    os.pwritev(earlier, [b"one\n"], 0, os.RWF_APPEND), os.pwritev(later, [b"two\n"], 0, os.RWF_APPEND)
    os.close(earlier)
    with contextlib.suppress(OSError):
        os.close(later)
    log = (mounts[0] / "log").read_bytes()
    rig.expect(b"one\n" in log, f"a record that was closed is gone from {log}")
