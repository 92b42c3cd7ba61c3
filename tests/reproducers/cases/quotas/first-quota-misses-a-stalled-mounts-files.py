"""A mount stalls with a closed file that it has yet to store, and the volume is given its first quota. The mount carries on, and the quota counts that file."""
import os
import time

SIZE = 3 << 20


def sync(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    os.fsync(descriptor), os.close(descriptor)


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b", "--async-close")
    (b / "directory").mkdir()
    (b / "directory/first").touch()
    sync(b)
    rig.cut("b", peers=False)
    (b / "directory/file").write_bytes(bytes(SIZE))
    rig.pause("b"), rig.heal("b")
    rig.tarn("quota", rig.url, "1GB", check=True)
    rig.resume("b")
    try:
        sync(b)
    except OSError:
        rig.expect(False, "the mount lapsed, though its commit had a second copy")
    held = (a / "directory/file").stat().st_size
    time.sleep(2)
    space = os.statvfs(a)
    counted = (space.f_blocks - space.f_bfree) * space.f_frsize
    rig.expect(counted >= held, f"the volume holds {held} bytes, and its quota counts {counted}")
