"""A child reads into a mapping that it has inherited, from a source that no daemon saves. The bytes reach no file, and `fsync` succeeds.

The source's daemon may not trace its callers, and stands for another FUSE filesystem, or a disk with `O_DIRECT`.

Kind: lost-data
Cause: the daemon looks for such reads only in the processes that have opened the file or faulted its pages in (fuse/src/pins.rs),
and the child has done neither. The kernel drops the pinned pages as the parent maps the file again.
A possible fix: look at the descendants of those processes too. That would still miss an orphan.
"""
import errno
import mmap
import os

from processes import await_stack

PART = 1 << 20


def run(rig):
    rig.start(latency="5")
    a, data = rig.mount("a"), os.urandom(PART)
    rig.tarn("create", "s3://b/other", check=True)
    b = rig.mount("b", url="s3://b/other", prefix=rig.without_tracing())
    (b / "source").write_bytes(data)
    source, target = os.open(b / "source", os.O_RDONLY), os.open(a / "target", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, 2 * PART), os.fsync(target)
    pages = mmap.mmap(target, PART)
    assert pages[:] == bytes(PART)
    rig.pause("b")
    if not (child := os.fork()):
        os._exit(os.preadv(source, [pages], 0) != PART)
    await_stack(child, "fuse_direct_io")
    mmap.mmap(target, PART, offset=PART)
    rig.resume("b")
    assert os.waitpid(child, 0)[1] == 0
    try:
        os.fsync(target)
        rig.expect(os.pread(target, PART, 0) == data, "the bytes that were read never reached the mapped file")
    except OSError as error:
        assert error.errno == errno.EIO
