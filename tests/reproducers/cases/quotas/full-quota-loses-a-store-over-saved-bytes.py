"""On a full volume, a store through a mapping over bytes that are already saved works, even if another part of its page is a hole."""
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
