"""Under a daemon that may not trace its callers, `link` is quick and `fsetxattr` succeeds, if this mount last set the file's mode and another has then changed it."""
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (b / "directory").mkdir()
    (b / "directory/file").touch()
    (a / "directory/file").chmod(0o600)
    began = time.monotonic()
    os.link(b / "directory/file", b / "directory/link")
    rig.expect(time.monotonic() - began < 3, f"the link took {time.monotonic() - began:.1f} s")
    with open(b / "other", "w") as file:
        os.fchmod(file.fileno(), 0o640)
        (a / "other").chmod(0o600)
        try:
            os.setxattr(file.fileno(), "user.note", b"")
        except OSError as error:
            rig.expect(False, f"fsetxattr failed: {error.strerror}")
