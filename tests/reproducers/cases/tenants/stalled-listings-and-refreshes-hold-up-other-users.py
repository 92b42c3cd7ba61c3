"""Under a daemon in a container, a user who keeps hundreds of directories locked cannot keep others from opening a file that another mount has changed.

The user's `getdents` calls stall with the directories' locks, and the user then looks at a file in each that another mount has changed. To refresh
it, the daemon has a thread wait for that lock. One user must not take all of those threads.
"""
import os

from stalled_listings import save_beside_stalled_listings, start


def prepare(directory):
    directory.mkdir()
    (directory / "new").touch()


def provoke(here, there):
    (there / "new").chmod(0o600)
    start(os.stat, here / "new")


def run(rig):
    save_beside_stalled_listings(rig, prepare, provoke)
