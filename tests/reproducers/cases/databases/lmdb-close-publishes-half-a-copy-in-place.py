"""Closing an LMDB database commits no part of another program's copy of one, though that was opened with O_RDWR and emptied with `ftruncate`.
(Needs liblmdb-dev.)
"""
import os

from lmdb_copies import close_database_during_copy


def open_empty(path):
    backup = os.open(path, os.O_RDWR)
    os.ftruncate(backup, 0)
    return backup


def run(rig):
    close_database_during_copy(rig, open_empty)
