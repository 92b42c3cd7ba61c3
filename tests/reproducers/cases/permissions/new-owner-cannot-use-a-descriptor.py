"""Once another mount has given a user a file or a directory, they can `fchmod` it through a descriptor that was open before, and its former owner cannot."""
import os


def may_change_mode(descriptor, user):
    if not (child := os.fork()):
        try:
            os.setgroups([]), os.setgid(user), os.setuid(user)
            os.fchmod(descriptor, 0o750)
            os._exit(0)
        finally:
            os._exit(1)
    return os.waitpid(child, 0)[1] == 0


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "directory").mkdir(), (a / "read").touch(), (a / "written").touch()
    for name, flags in ("directory", os.O_RDONLY), ("read", os.O_RDONLY), ("written", os.O_WRONLY):
        held = os.open(b / name, flags)
        for owner in range(1000, 1005):
            if name == "written":
                # After this, no close needs to tell the other mount of the file's bytes.
                (a / name).write_text("new")
            os.chown(a / name, owner, owner)
            rig.expect(may_change_mode(held, owner), f"{name}: the new owner was refused")
            rig.expect(not may_change_mode(held, owner - 1), f"{name}: the former owner was let in")
