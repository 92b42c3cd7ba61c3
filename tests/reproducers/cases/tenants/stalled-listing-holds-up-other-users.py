"""While one user keeps hundreds of directories locked, other users' files are still refreshed after another mount's changes.

The user's `getdents` calls stall, each with its directory's lock, because their buffer is a mapping of a mount that is paused, which stands
for a filesystem of the user's own. A daemon in a container waits for a directory's lock after each lookup in it, which takes a thread.
"""
import os

from stalled_listings import save_beside_stalled_listings, start


def prepare(directory):
    (directory / "inner").mkdir(parents=True)


def provoke(here, there):
    (there / "new").symlink_to("inner")
    start(os.lstat, here / "new")


def run(rig):
    save_beside_stalled_listings(rig, prepare, provoke)
