"""A living process's close of a lock file does not show other mounts a file that it has emptied and is yet to fill."""
import fcntl
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_text("old")
    lock = os.open(a / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(lock, fcntl.LOCK_EX)
    with open(a / "file", "w") as rewritten:
        os.close(lock)
        found = (b / "file").read_text()
        rewritten.write("new")
    rig.expect(found == "old", f"the other mount read {found!r}")
