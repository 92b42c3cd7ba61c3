"""A directory's lock has one holder if both open it before either locks it, one before and one after another mount has moved it below one that a daemon without root may not search."""
import fcntl
import os

from ordinary_rights import ordinary_rights


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", env=ordinary_rights(rig))
    (here / "work").mkdir(), (here / "home/projects").mkdir(parents=True)
    os.chown(here / "home", 1000, 1000), os.chmod(here / "home", 0o700)
    first = os.open(here / "work", os.O_RDONLY)
    (there / "work").rename(there / "home/projects/work")
    second = os.open(here / "home/projects/work", os.O_RDONLY)
    fcntl.flock(first, fcntl.LOCK_EX)
    try:
        fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        rig.expect(False, "the lock has two holders")
    except BlockingIOError:
        pass
