"""An extended attribute that a program sets or removes after a write is never shared or stored without that write.

Downloaders and `cp --preserve=xattr` record a checksum or an ETag before they close. Old bytes with the new one would pass for up to date.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, change in ("set", lambda file: os.setxattr(file, "user.etag", b"new")), ("removed", lambda file: os.removexattr(file, "user.etag")):
        (a / name).write_bytes(b"old")
        os.setxattr(a / name, "user.etag", b"old")
        file = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
        os.write(file, b"new")
        change(file)
        tags = [os.getxattr(b / name, tag) for tag in os.listxattr(b / name)]
        rig.expect(tags == [b"old"] or (b / name).read_bytes() == b"new", f"another mount has the old bytes, with the attribute {name}")
        os.close(file)
