"""A stalled mount does not lapse over an unsaved create if another removes over 100,000 other names meanwhile, many of them in that directory."""
import os
import shutil
import time

from rig import sh

DIRECTORIES = 101


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for directory in range(DIRECTORIES):
        os.makedirs(b / f"project/packages/{directory}")
        names = os.open(b / f"project/packages/{directory}", os.O_RDONLY)
        for name in range(1000):
            os.mknod(str(name), dir_fd=names)
        os.close(names)
    for name in range(2000):
        os.mknod(b / f"project/{name}")
    sh("sync", b)
    os.mkdir(a / "project/new")
    rig.pause("a")
    began = time.monotonic()
    for name in range(2000):
        os.unlink(b / f"project/{name}")
    shutil.rmtree(b / "project/packages")
    sh("sync", b)
    rig.resume("a")
    print("stalled for", time.monotonic() - began)
    if time.monotonic() - began > 27:
        return  # This machine is too slow: the lease may really have run out.
    try:
        (a / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "the mount lapsed")
    rig.expect(os.listdir(b / "project") == ["new"], "its directory was lost")
