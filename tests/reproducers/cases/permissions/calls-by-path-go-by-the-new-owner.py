"""After another mount's `chown`, the new owner's `chmod`, `utimes`, `chgrp` and removal from a sticky directory succeed, and a new group's set-id bit stays."""
import errno
import os

from held_logs import sync

USER, GROUP = 1001, 2001
CALLS = {
    "chmod": lambda path: os.chmod(path, 0o600),
    "utimes": lambda path: os.utime(path, (1, 1)),
    "chgrp": lambda path: os.chown(path, -1, GROUP),
    "unlink": os.unlink,
    "rename": lambda path: os.rename(path, f"{path}.new"),
}


def as_user(call, path):
    """Returns the call's errno, or 0."""
    if not (child := os.fork()):
        try:
            os.setgroups([GROUP]), os.setgid(USER), os.setuid(USER)
            call(path)
            os._exit(0)
        except OSError as error:
            os._exit(error.errno)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    there, here = a / "tmp", b / "tmp"
    there.mkdir(), there.chmod(0o1777)
    for name in CALLS:
        (there / name).touch()
    (there / "shared").mkdir(), os.chown(there / "shared", USER, 0)
    sync(a)
    for name in *CALLS, "shared":
        os.stat(here / name)
    for name in CALLS:
        os.chown(there / name, USER, USER)
    os.chown(there / "shared", -1, GROUP)
    sync(a)
    for name, call in CALLS.items():
        error = as_user(call, here / name)
        rig.expect(not error, f"the new owner's {name} gave {errno.errorcode.get(error)}")
    assert not as_user(lambda path: os.chmod(path, 0o2775), here / "shared")
    mode = os.stat(there / "shared").st_mode & 0o7777
    rig.expect(mode == 0o2775, f"chmod 2775 by a member of the new group left {mode:o}")
