"""After a crash, a file that has been synced is found by the path that opened it, though its mount had just made a symbolic link on that path."""
import os


def run(rig):
    rig.start(latency="50")
    reader, writer = rig.mount("reader"), rig.mount("writer")
    (writer / "release-1").mkdir()
    (writer / "release-1/file").write_text("work")
    os.symlink("release-1", writer / "current")
    os.fsync(os.open(writer / "current/file", os.O_RDONLY))
    rig.kill("writer")
    rig.expect((reader / "current/file").exists(), "the synced file is not found by its path")
