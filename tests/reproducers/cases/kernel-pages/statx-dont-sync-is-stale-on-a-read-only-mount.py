"""On a mount with `--read-only`, statx with AT_STATX_DONT_SYNC on a file that is open for reading misses a link that another mount has made and synced.

Kind: wrong-answer
Needs: plain use
Promise: docs/known-issues.md lists only directories, `O_PATH` and files open only for writing. docs/semantics.md and statx(2) allow it.
Cause: fa2ed71b passes attributes on by a SETATTR of the daemon's own (`impose_owner`), which a read-only mount refuses. Only read.
Fix: refresh the attributes there by a GETATTR.
Seen: 3 of 3 runs; the control, with a writable mount, held in 1 of 1.
"""
import ctypes
import os
import struct
import time

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_BASIC_STATS = 0x1000, 0x4000, 0x7FF


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b", *([] if os.environ.get("CONTROL") else ["--read-only"]))
    (a / "file").write_text("content")
    time.sleep(1)
    there, here = os.open(a / "file", os.O_WRONLY), os.open(b / "file", os.O_RDONLY)
    os.link(a / "file", a / "link")
    os.fsync(there)
    time.sleep(1)
    found = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(here, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, found) == 0
    assert os.fstat(here).st_nlink == 2
    links = struct.unpack_from("I", found, 16)[0]
    rig.expect(links == 2, f"the descriptor shows {links} link")
