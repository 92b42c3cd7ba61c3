"""A lone user gets all 4,096 of a file's locks. After three users have taken all that they can, both mounts still give a fourth some."""
import contextlib
import fcntl
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").touch(0o644)
    counts, tell = os.pipe()

    def lock(mount, wanted):
        file, count = os.open(mount / "file", os.O_RDONLY), 0
        with contextlib.suppress(OSError):
            while count < wanted:
                fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 2 * count)
                count += 1
        os.write(tell, b"%d " % count)

    for user in range(2000, 2003):
        rig.tenant(user, lambda: lock(a, 5000))
    rig.tenant(3000, lambda: lock(a, 100))
    rig.tenant(3000, lambda: lock(b, 100))
    got = list(map(int, os.read(counts, 100).split()))
    rig.expect(got[0] == 4096 and got[-2:] == [100, 100] and sum(got) <= 16384, f"they got {got}")
