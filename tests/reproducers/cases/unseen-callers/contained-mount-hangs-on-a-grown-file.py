"""A fault that has waited out a cut gets its page though the file has grown meanwhile, on a mount whose /proc is that of another pid namespace."""
import mmap
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    (a / "file").write_bytes(b"old")
    pages = mmap.mmap(os.open(b / "file", os.O_RDONLY), 3, prot=mmap.PROT_READ)
    assert pages[:] == b"old"
    go, goes = os.pipe()
    if not (child := os.fork()):
        os.read(go, 1)
        (rig.home / "seen").write_bytes(pages[:])
        os._exit(0)
    rig.cut("b")
    (a / "file").write_bytes(b"new and longer")
    os.write(goes, b"x")
    time.sleep(1)
    rig.heal("b")
    deadline = time.monotonic() + 20
    while not os.waitpid(child, os.WNOHANG)[0]:
        if not rig.expect(time.monotonic() < deadline, "the fault is still waiting, 20 s after the cut"):
            return
        time.sleep(0.1)
    seen = (rig.home / "seen").read_bytes()
    rig.expect(seen == b"new", f"the mapping shows {seen}")
