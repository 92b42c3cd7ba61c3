"""On a full volume, a store through a mapping over bytes that are already saved is lost with `EDQUOT`, if another part of its page is a hole. A `write` of the same bytes works.

Kind: broken-promise
Needs: plain use
Promise: 100, "Close and fsync never fail for the quota", whose only exception is a store into a hole, and 101, "equal rewrites work when full".
Cause: read, not traced. `stage_pages` (fs/src/write/mapped.rs) stages whole pages, and so asks the quota for the hole's zeros too, which nobody stored to.
    Its EDQUOT is final, although `stage_apart` would fit.
Fix: if whole pages do not fit, stage the stores one by one.
Seen: 4 of 4 runs; the control, whose page has no hole, held in 2 of 2.
"""
import contextlib
import mmap
import os


def run(rig):
    rig.start("--quota", "1MB")
    a = rig.mount("a")
    with open(a / "table", "wb") as file:
        file.write(b"o" * (4096 if os.environ.get("CONTROL") else 512))
        file.truncate(65536)
    with open(a / "filler", "wb", 0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1000))
    with open(a / "table", "r+b", 0) as file:
        file.write(b"old")  # A write of the same bytes is accepted.
    descriptor, errors = os.open(a / "table", os.O_RDWR), []
    pages = mmap.mmap(descriptor, 0)
    pages[:3] = b"new"
    for call in pages.flush, pages.close, lambda: os.close(descriptor):
        try:
            call()
        except OSError as error:
            errors.append(error.strerror)
    found = (a / "table").read_bytes()[:3]
    rig.expect(found == b"new" and not errors, f"a store over saved bytes left {found}, with the errors {errors}")
