"""A mount namespace shows a whole volume only at a path that the daemon's namespace lacks, as a container's does. `tarn umount` there leaves
the daemon's own mount working, and a file that was being rewritten there is saved.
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
