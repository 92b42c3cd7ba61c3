"""A mount namespace shows a whole volume only at a path that the daemon's namespace lacks, as a container's does. `tarn umount` there takes that
bind mount for the daemon's own, and stops the daemon. A program on the daemon's own mount gets an error, and loses the rewrite that it had not closed.

Cause: `MountEntry::is_bind_mount` cannot tell this from a mount that has propagated out of the daemon's container, which also has another path.
Possible fix: stop the daemon only if its own mount has gone with the one that was named, or is a copy of it on the same directory.
"""
import os

from rig import Bug


def run(rig):
    rig.start(latency="5")
    mount, bound = rig.mount("a"), rig.home / "bound"
    (mount / "notes").write_text("old")
    bound.mkdir()
    file = os.open(mount / "notes", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"new")

    script = f'mount --bind {mount} {bound} && umount {mount} && echo bound && exec "$@"'
    done = rig.tarn("umount", bound, prefix=("unshare", "--mount", "sh", "-c", script, "-"))
    assert done.stdout.startswith("bound"), done.stderr
    try:
        os.close(file)
    except OSError as error:
        raise Bug(f"after `tarn umount` of the bind mount exited with {done.returncode}, a close on the main mount gives {error.strerror}")
    rig.expect((rig.mount("b") / "notes").read_text() == "new", "the file was not saved")
