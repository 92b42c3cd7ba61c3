"""A program exits, or is killed, while it holds a lock file. The next holder, on another mount, finds what it wrote to its other files.

So it does if the program closes the lock file and goes on. A file that only its child still has open is not committed.
"""
from lock_files import is_handed_over, start

REWRITER = """
import fcntl, os, sys
place, how = sys.argv[1:3]
data = os.open(f"{place}/data", os.O_WRONLY | os.O_TRUNC * (how == "close"))
os.write(data, b"o")
if how == "child":
    (closed, tell_closed), (written, tell_written) = os.pipe(), os.pipe()
    if not os.fork():
        os.read(closed, 1)
        os.write(data, b"X")
        os.write(tell_written, b".")
        sys.stdin.read()
        os._exit(0)
    os.close(data)
    os.write(tell_closed, b".")
    os.read(written, 1)
lock = os.open(f"{place}/lock", os.O_RDWR)
fcntl.lockf(lock, fcntl.LOCK_EX)
if how == "close":
    os.close(lock)
print(flush=True)
if how == "close":
    sys.stdin.read()
os._exit(0)
"""


def run(rig):
    rig.start(latency="100")
    a, b = rig.mount("a"), rig.mount("b")
    assert is_handed_over(rig.home, rig.home, "write"), "the control failed"
    for how in "write", "inherited", "mapping", "truncation", "flock":
        for is_killed in False, True:
            rig.expect(is_handed_over(a, b, how, is_killed), f"the next holder found the old bytes ({how}, killed: {is_killed})")
    for how in "close", "child":
        (a / "data").write_text("old")
        rewriter = start(REWRITER, a, how)
        if how == "child":
            rewriter.wait()
        found = (b / "data").read_text()
        rewriter.communicate()
        rig.expect(found == ("o" if how == "close" else "old"), f"after the end of a lock, another mount has {found!r} ({how})")
