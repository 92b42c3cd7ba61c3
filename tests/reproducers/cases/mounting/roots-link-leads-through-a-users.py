"""The path of root's log, pid file or cache goes through a link of root's own, which points into a directory that a user can write. A link
that the user puts there is not followed either.
"""
import os


def run(rig):
    rig.start(latency="5")
    theirs, private, point = rig.home / "theirs", rig.home / "private", rig.home / "a"
    for directory in theirs, private, point:
        directory.mkdir()
    (private / "file").write_text("root's")
    (theirs / "log").symlink_to(private / "file")
    (theirs / "folder").symlink_to(private)
    for path in theirs, *theirs.iterdir():
        os.lchown(path, 1000, 1000)
    (rig.home / "current.log").symlink_to("theirs/log")
    (rig.home / "state").symlink_to(theirs / "folder")
    (rig.home / "loop").symlink_to("loop")

    def attempt(**paths):
        paths = {"log": rig.home / "log", "pid": rig.home / "pid", "cache": rig.home / "cache"} | paths
        flags = "--log-file", paths["log"], "--pid-file", paths["pid"], "--cache-dir", paths["cache"]
        if rig.tarn("mount", rig.url, point, *flags, timeout=30).returncode:
            return False
        (point / "data").write_bytes(os.urandom(500_000))
        rig.tarn("umount", point, timeout=30, check=True)
        return True

    attempt(log=rig.home / "current.log")
    rig.expect((private / "file").read_text() == "root's", "the log was appended to a file of the user's choice")
    attempt(pid=rig.home / "state/file")
    rig.expect((private / "file").exists(), "the pid file replaced a file in a directory of the user's choice")
    attempt(cache=rig.home / "state")
    rig.expect(not (private / "spans-0").exists(), "the cache was made in a directory of the user's choice")
    rig.expect(not attempt(log=rig.home / "loop"), "a link to itself was taken for a log")
    (rig.home / "later.log").symlink_to("not-yet")
    rig.expect(attempt(log=rig.home / "later.log") and (rig.home / "not-yet").exists(), "root's link to a log that is not there yet is refused")
