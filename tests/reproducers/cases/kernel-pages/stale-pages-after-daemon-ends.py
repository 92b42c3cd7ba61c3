"""Once a mount's daemon has been terminated or killed, neither a mapping nor sendfile gives a file's old bytes after another mount has rewritten and closed it."""
import mmap
import os
import signal
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for name, blow in ("healthy", 0), ("terminated", signal.SIGTERM), ("killed", signal.SIGKILL):
        (a / name).write_bytes(b"old")
        file = os.open(rig.mount(name) / name, os.O_RDONLY)
        pages = mmap.mmap(file, 3, prot=mmap.PROT_READ)
        assert pages[:] == b"old"
        os.kill(rig.pids[name], blow)
        while blow and rig.alive(name):
            time.sleep(0.05)
        with open(a / name, "r+b") as other:
            other.write(b"new")
        for way, look in ("a mapping", lambda out: os.write(out, pages[:])), ("sendfile", lambda out: os.sendfile(out, file, 0, 3)):
            # A child looks, since it may rightly fail, or get SIGBUS.
            answer, answers = os.pipe()
            if not (child := os.fork()):
                try:
                    look(answers)
                finally:
                    os._exit(0)
            os.waitpid(child, 0)
            os.close(answers)
            seen = os.read(answer, 3)
            assert blow or seen == b"new", "the control failed"
            rig.expect(seen != b"old", f"on a mount whose daemon was {name}, {way} gave the old bytes after another mount's close")
