"""Under a daemon that may not trace its callers, renaming a file onto its own directory can give ESTALE for ENOTEMPTY, if another mount has just moved that.

The kernel would give EISDIR, so the daemon refuses the call. Cause: the directory has two nodes, and an exchange, which must give EINVAL,
sends the same requests (journal/ends-of-moved-directories.md).
"""
import errno
import os

import busy_parent


def run(rig):
    there, here = busy_parent.prepare(rig, rig.without_tracing)
    (here / "old/work/file").touch()
    inside = os.open(here / "old/work", os.O_PATH)
    with busy_parent.moved(rig, there, here):
        os.stat(here / "new/work")
        try:
            os.rename("file", here / "new/work", src_dir_fd=inside)
            rig.expect(False, "a file replaced its own directory")
        except OSError as error:
            rig.expect(error.errno == errno.ENOTEMPTY, f"the rename gave {errno.errorcode[error.errno]}")
