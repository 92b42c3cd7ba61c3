"""A directory opens by its true name, while one program holds its lock and another mount has moved it below one that a daemon without root may not search."""
import fcntl
import os

from ordinary_rights import ordinary_rights


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", env=ordinary_rights(rig))
    (here / "work").mkdir(), (here / "home/projects").mkdir(parents=True)
    os.chown(here / "home", 1000, 1000), os.chmod(here / "home", 0o700)
    fcntl.flock(os.open(here / "work", os.O_RDONLY), fcntl.LOCK_EX)
    (there / "work").rename(there / "home/projects/work")
    try:
        os.listdir(here / "home/projects/work")
    except OSError as error:
        rig.expect(False, f"a listing gives {error.strerror}")
