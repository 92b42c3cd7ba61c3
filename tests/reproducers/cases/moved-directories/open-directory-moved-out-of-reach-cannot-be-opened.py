"""A directory must open by its true name, while one program keeps it open and another mount has moved it below one that the daemon may not search."""
import os
import time

from ordinary_rights import ordinary_rights

IS_KEPT_OPEN = True


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", env=ordinary_rights(rig))
    (here / "work").mkdir(), (here / "home/projects").mkdir(parents=True)
    os.chown(here / "home", 1000, 1000), os.chmod(here / "home", 0o700)
    if IS_KEPT_OPEN:
        os.open(here / "work", os.O_RDONLY)
    (there / "work").rename(there / "home/projects/work")
    failures = 0
    for _ in range(5):
        try:
            os.listdir(here / "home/projects/work")
        except OSError:
            failures += 1
        time.sleep(0.5)
    rig.expect(not failures, f"{failures} of 5 listings failed")
