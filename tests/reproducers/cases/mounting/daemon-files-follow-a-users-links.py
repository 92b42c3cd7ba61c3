"""Root's daemon keeps its log, its pid file and its cache in a directory that a user can write. Whatever the user puts there, the daemon
writes nothing outside it, gives the user no log to read, and does not hang. Root's own links still work, which is the control.
"""
import os
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    theirs, private, point = rig.home / "theirs", rig.home / "private", rig.home / "a"
    for directory in theirs, private, point:
        directory.mkdir()
    (private / "file").write_text("root's")
    (theirs / "link").symlink_to(private / "file")
    (theirs / "folder").symlink_to(private)
    (theirs / "owned").touch()
    os.mkfifo(theirs / "fifo")
    for path in theirs, *theirs.iterdir():
        os.lchown(path, 1000, 1000)

    def attempt(meanwhile=lambda: None, **paths):
        paths = {"log": rig.home / "log", "pid": rig.home / "pid", "cache": rig.home / "cache"} | paths
        flags = "--log-file", paths["log"], "--pid-file", paths["pid"], "--cache-dir", paths["cache"]
        try:
            if rig.tarn("mount", rig.url, point, *flags, timeout=30).returncode:
                return False
            (point / "data").write_bytes(os.urandom(500_000))
            time.sleep(0.5)
            meanwhile()
            rig.tarn("umount", point, timeout=30, check=True)
        except subprocess.TimeoutExpired:
            rig.expect(False, f"a command hangs with {paths}")
        return True

    (rig.home / "own-folder").symlink_to(rig.home)
    (rig.home / "own-link").symlink_to("/dev/null")
    assert attempt(log=rig.home / "own-link", pid=rig.home / "own-folder/pid", cache=rig.home / "own-folder/cache"), "the control failed"

    for log in "link", "folder/file", "owned", "fifo":
        attempt(log=theirs / log)
    rig.expect((private / "file").read_text() == "root's", "the log was appended to a file of the user's choice")
    rig.expect(not (theirs / "owned").read_text(), "the log was written to the user's file")
    attempt(pid=theirs / "folder/file")
    rig.expect((private / "file").exists(), "the pid file replaced a file in a directory of the user's choice")
    rig.expect(attempt(cache=theirs / "folder"), "a cache that cannot be used stopped the mount")
    rig.expect(not (private / "spans-0").exists(), "the cache was made in a directory of the user's choice")
    attempt(lambda: os.rename(theirs / "fifo", theirs / "pid"), pid=theirs / "pid")
