"""An extended attribute whose name is only a prefix is refused with `EINVAL`, as on ext4."""
import errno
import os


def run(rig):
    rig.start(latency="1")
    path = rig.mount("a") / "file"
    path.touch()
    for name in "user.", "trusted.", "security.":
        try:
            os.setxattr(path, name, b"value")
        except OSError as error:
            rig.expect(error.errno == errno.EINVAL, f"{name} gave {error}")
    rig.expect(not os.listxattr(path), f"the file has {os.listxattr(path)}")
