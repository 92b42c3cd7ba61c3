"""A program is copying an LMDB database over a backup, which it has opened with O_RDWR and O_TRUNC. Meanwhile another program on that mount opens
and closes some other database, whose files may be links. Other mounts see the old backup, whole, until the copy is closed. (Needs liblmdb-dev.)
"""
import os

from lmdb_copies import close_database_during_copy


def run(rig):
    close_database_during_copy(rig, lambda path: os.open(path, os.O_RDWR | os.O_TRUNC))
