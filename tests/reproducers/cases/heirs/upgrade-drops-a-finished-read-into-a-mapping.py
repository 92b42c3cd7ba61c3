"""A direct read has filled pages that the kernel had dropped. They are saved, though the daemon is upgraded before the fsync."""
import os
import subprocess

from unseen_reads import Scene


def run(rig):
    scene = Scene(rig, 1 << 20)
    # A child that is started later would close the file, and so save it.
    upgrader = subprocess.Popen(["sh", "-c", 'read _; "$0" upgrade "$1"', rig.binary, scene.a], stdin=subprocess.PIPE, env=rig.env)
    with scene.target("file") as (target, pages):
        scene.read(target, pages)
        upgrader.communicate()
        assert not upgrader.returncode
        os.fsync(target)
        rig.expect((scene.b / "file").read_bytes() == scene.data, "fsync succeeded, but the file lacks the bytes")
