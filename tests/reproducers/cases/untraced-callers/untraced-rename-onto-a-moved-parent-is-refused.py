"""A daemon that cannot tell a file's rename onto its own moved directory from an exchange gives each its true error or ESTALE, and changes nothing."""
import ctypes
import errno
import os

import busy_parent

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def run(rig):
    there, here = busy_parent.prepare(rig, rig.without_tracing)
    (here / "old/work/file").touch()
    inside = os.open(here / "old/work", os.O_PATH)
    libc = ctypes.CDLL(None, use_errno=True)
    with busy_parent.moved(rig, there, here):
        os.stat(here / "new/work")
        for flags, true in (0, errno.ENOTEMPTY), (RENAME_EXCHANGE, errno.EINVAL):
            rig.expect(libc.renameat2(inside, b"file", AT_FDCWD, bytes(here / "new/work"), flags) == -1, "a file replaced its own directory")
            error = ctypes.get_errno()
            rig.expect(error in (true, errno.ESTALE), f"the rename with flags {flags} gave {os.strerror(error)}")
    os.rename("file", here / "new/work/renamed", src_dir_fd=inside)
    rig.expect(sorted(os.listdir(there / "new/work")) == ["inner", "renamed"], "the directory has changed")
