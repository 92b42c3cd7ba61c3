"""While another mount keeps moving directories in a watched tree, a program below one can get ESTALE from `getcwd`, or ENOENT for `..` in a bind mount.

Kind: wrong-answer
Needs: a race, in about one run of 25 on crowded cores
Cause: not traced. Probably the directory is in a limbo, where the C library's own search for the path fails.
"""
from moving_trees import move_watched_directories


def run(rig):
    move_watched_directories(rig, excused=())
