"""Two mounts each rename a file that the other is writing.

To commit a write that it could not inspect, a daemon takes the kernel's lock on the file. Its own mount's rename must not be in the way.
"""
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

NEW = b"n" * 5000
WITHOUT_OTHER_WAYS = ["setpriv", "--bounding-set=-sys_ptrace,-dac_read_search"]


def saved_file(path):
    """Its descriptor."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.pwrite(descriptor, b"old", 0), os.fsync(descriptor)
    return descriptor


def cross(rig, descriptors, moves, write=lambda descriptor: os.write(descriptor, NEW), may_fail=False):
    # A rewrite keeps its token for a second, so both renames have their locks before either commit begins.
    for descriptor in descriptors:
        os.ftruncate(descriptor, 0)
    for descriptor in descriptors:
        assert write(descriptor) == len(NEW)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        renames = [pool.submit(os.rename, *move) for move in moves]
    took = time.monotonic() - began
    rig.expect(took < 15, f"the renames took {took:.0f} s")
    for rename, move in zip(renames, moves, strict=True):
        error = rename.exception()
        if may_fail and error and error.errno == errno.EIO:
            os.rename(*move)
        else:
            rig.expect(not error, f"a rename failed: {error}")
    published = [target.read_bytes() for _, target in moves if target.exists()]
    rig.expect(set(published) == {NEW}, "a rename published a file without its writes")
    for descriptor in descriptors:
        os.close(descriptor)
