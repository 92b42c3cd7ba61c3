"""Under a daemon in a container, `fsetxattr` takes 9 s and fails with ESTALE, if this mount's last change to the file was a truncation and another has then changed it.

Cause: the kernel's copy shows that it has taken the truncation's reply, but not that it has finished cutting off the pages.
See journal/bugs/unproved-reply-stalls-the-locks-next-holder.md.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    file = os.open(b / "file", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(file, 5)
    (a / "file").chmod(0o600)
    try:
        os.setxattr(file, "user.note", b"")
    except OSError as error:
        rig.expect(False, f"fsetxattr failed: {error.strerror}")
