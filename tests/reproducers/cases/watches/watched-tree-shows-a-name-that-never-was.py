"""While another mount keeps moving directories in a watched tree, no watch and no `getcwd` shows a name that never was. Each ends in its true place, and works."""
import errno

from moving_trees import move_watched_directories


def run(rig):
    move_watched_directories(rig, excused=(errno.ESTALE, errno.ENOENT))
