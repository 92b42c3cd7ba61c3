"""The one way for two mounts' changes to a file to conflict: one of them stalls, and so loses the file's token."""
import contextlib
import os


@contextlib.contextmanager
def stalled(rig, name):
    """Start no program meanwhile, since it would close its copies of that mount's files."""
    rig.pause(name)
    try:
        yield
    finally:
        rig.resume(name)


def append_during_stall(rig, name, log):
    """Commits a byte through the descriptor `log`, which dooms whatever the mount `name` has staged at the end of that file."""
    with stalled(rig, name):
        os.write(log, b"a"), os.close(os.dup(log))  # An fsync would wait for that mount.


def succeeds(call, *arguments):
    try:
        call(*arguments)
    except OSError:
        return False
    return True
