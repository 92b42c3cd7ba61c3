"""Callers outside the daemon's pid namespace see each change of another mount as soon as it has returned, however they look.

Several look at once, since the daemon takes them all for one. They are bound by modes too, and their supplementary groups count.
"""
import fcntl
import mmap
import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

ROUNDS, READERS = 40, 4


def mapped(file):
    with mmap.mmap(file, 0, prot=mmap.PROT_READ) as pages:
        return pages[:]


def sent(file):
    with open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), file, 0, 1 << 20)
        return os.pread(copy.fileno(), 1 << 20, 0)


def look(top, held, inside):
    """What `top` shows, by path, through the descriptor `held`, and from the directory `inside`."""
    return {
        "names": sorted(os.listdir(top)),
        "replaced": (top / "replaced").read_bytes(),
        "link": os.readlink(top / "link"),
        "read": os.pread(held, 1 << 20, 0),
        "mapped": mapped(held),
        "sent": sent(held),
        "size": os.fstat(held).st_size,
        "mode": os.fstat(held).st_mode,
        "xattr": os.getxattr(held, "user.round"),
        "parent": os.stat("..", dir_fd=inside).st_ino,
    }


def hold(top):
    return top, os.open(top / "rewritten", os.O_RDONLY), os.open(top / "0/inside", os.O_RDONLY)


def may_read(path, groups):
    return not subprocess.run(["cat", path], user=1000, group=1000, extra_groups=groups, capture_output=True, check=False).returncode


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", prefix=rig.container())
    (there / "0/inside").mkdir(parents=True)
    (there / "rewritten").touch()
    theirs, ours = hold(there), hold(here)
    with ThreadPoolExecutor(READERS) as pool:
        for number in range(1, ROUNDS):
            text = b"%d " % number * (number * 37 % 3000 + 1)
            (there / "draft").write_bytes(text)
            assert (here / "draft").exists()
            (there / "draft").rename(there / "replaced")
            (there / "rewritten").write_bytes(text)
            (there / "rewritten").chmod(0o600 + number)
            os.setxattr(there / "rewritten", "user.round", text[:9])
            (there / "link").unlink(missing_ok=True)
            (there / "link").symlink_to(str(number))
            (there / str(number)).mkdir()
            (there / f"{number - 1}/inside").rename(there / f"{number}/inside")
            shown = list(pool.map(lambda _: look(*ours), range(READERS)))
            for way, expected in look(*theirs).items():
                rig.expect(all(it[way] == expected for it in shown), f"'{way}' was out of date")

    os.chown(there / "replaced", 0, 500)
    for mode, outcomes in (0o640, [True, False]), (0o604, [False, True]):
        (there / "replaced").chmod(mode)
        rig.expect([may_read(here / "replaced", groups) for groups in ([500], [])] == outcomes, f"the mode {mode:o} was not applied")
    fcntl.lockf(os.open(there / "rewritten", os.O_WRONLY), fcntl.LOCK_EX)
    found = fcntl.fcntl(ours[1], fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0))
    rig.expect(struct.unpack_from("h", found) == (fcntl.F_WRLCK,), "F_GETLK did not show another mount's lock")
