"""An inotify instance."""
import ctypes
import os
import select
import struct
import time

MODIFY, ATTRIB, MOVED_FROM, MOVED_TO, CREATE, DELETE, MOVE_SELF, OVERFLOW = 2, 4, 0x40, 0x80, 0x100, 0x200, 0x800, 0x4000
AT_FDCWD, RENAME_EXCHANGE = -100, 2
libc = ctypes.CDLL(None)


class Watches:
    def __init__(self, descriptor=None):
        self.descriptor = libc.inotify_init1(os.O_CLOEXEC) if descriptor is None else descriptor

    def add(self, path, mask):
        return libc.inotify_add_watch(self.descriptor, os.fsencode(path), mask)

    def events(self, seconds):
        """Gives the watch, mask and name of each event, until the time is up."""
        end = time.monotonic() + seconds
        while select.select([self.descriptor], [], [], max(0, end - time.monotonic()))[0]:
            events = os.read(self.descriptor, 1 << 20)
            while events:
                watch, mask, _, length = struct.unpack_from("iIII", events)
                assert not mask & OVERFLOW
                yield watch, mask, events[16:16 + length].rstrip(b"\0").decode()
                events = events[16 + length:]

    def hears(self, name, seconds=20):
        return any(heard == name for _, _, heard in self.events(seconds))


def exchange(first, second):
    return libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) == 0


def sync(directory):
    opened = os.open(directory, os.O_RDONLY)
    os.fsync(opened)
    os.close(opened)
