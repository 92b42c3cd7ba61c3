"""35 and 99 to 102: three mounts fill a quota, one is killed, and room is made again."""
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

LIMIT = 30 << 20


def run(rig):
    rig.start("--keep", "off", "--quota", LIMIT)
    tops = [rig.mount(name) for name in "abc"]

    def fill(top, prefix=""):
        for number in range(10**6):
            with open(top / f"{prefix}{top.name}{number}", "wb", buffering=0) as file:  # its close must not fail
                try:
                    file.write(os.urandom(100000))
                except OSError as error:
                    return rig.expect(error.errno == errno.EDQUOT, f"a write gave {error.strerror}")

    def used(top):
        return (status := os.statvfs(top)).f_frsize * (status.f_blocks - status.f_bfree)

    with ThreadPoolExecutor() as pool:
        list(pool.map(fill, tops))
    total = sum(path.stat().st_size for path in tops[0].iterdir())
    rig.expect(LIMIT - 300000 < total < LIMIT + (2 << 20) + 0.9 * 2 * 3e6, f"the volume holds {total}")
    rig.kill("a")
    _, b, c = tops
    (b / "a0").write_bytes(bytes(100000)), (b / "a1").rename(b / "moved"), os.link(b / "a2", b / "linked"), os.truncate(b / "a3", 5)
    held = open(c / "b0", "rb")
    for path in list(b.iterdir()):
        path.unlink()
    time.sleep(1.5)
    rig.expect(used(c) < 200000 and len(held.read()) == 100000, f"{used(c)} bytes are still used")
    (c / "new").write_bytes(os.urandom(20 << 20)), (c / "new").unlink()
    os.fsync(os.open(c, os.O_RDONLY))
    rig.kill("c")
    time.sleep(33)
    rig.tarn("gc", rig.url, check=True), rig.umount("b"), rig.tarn("gc", rig.url, check=True)
    stored = sum(path.stat().st_size for path in (rig.home / "store").rglob("*") if path.is_file())
    rig.expect(stored < 90000, f"an empty volume stores {stored} bytes")
