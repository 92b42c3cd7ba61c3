"""On a mount whose daemon is paused, neither a mapping nor sendfile gives a file's old bytes after another mount has rewritten and closed it."""
import mmap
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, strike, mend in ("healthy", len, len), ("paused", rig.pause, rig.resume):
        (a / name).write_bytes(b"old")
        file = os.open(b / name, os.O_RDONLY)
        pages = mmap.mmap(file, 3, prot=mmap.PROT_READ)
        assert pages[:] == b"old"
        strike("b")
        with open(a / name, "r+b") as other:
            other.write(b"new")
        # A child looks, since it may rightly have to wait, or get SIGBUS.
        answer, answers = os.pipe()
        if not (child := os.fork()):
            os.write(answers, pages[:])
            os.sendfile(answers, file, 0, 3)
            os._exit(0)
        time.sleep(1)
        mend("b")
        os.waitpid(child, 0)
        os.close(answers)
        seen = os.read(answer, 6)
        rig.expect(b"old" not in seen, f"on a mount that is {name}, a mapping and sendfile gave {seen} after another mount's close")
        os.stat(b / name)
