"""A user's link leads through /proc to a directory of their own, as it is seen in a mount namespace of theirs. There they have bound a directory
of root's inside it. Root's export by that link does not give them that directory, and root's log is not made in it.

Here root makes the namespace, since not every machine lets users make one.
"""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    os.chown(rig.mount("a"), 1000, 1000)
    rig.umount("a")
    theirs, private, point = rig.home / "theirs", rig.home / "private", rig.home / "point"
    for directory in theirs, theirs / "new", private, point:
        directory.mkdir()
    script = f"mount --bind {private} new; exec setpriv --reuid=1000 --regid=1000 --clear-groups sh -c 'echo; exec sleep infinity'"
    holder = subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], cwd=theirs, stdout=subprocess.PIPE)
    assert holder.stdout.readline()
    (theirs / "link").symlink_to(f"/proc/{holder.pid}/cwd")
    for path in theirs, theirs / "link":
        os.lchown(path, 1000, 1000)

    rig.tarn("export", rig.url, theirs / "link/new")
    rig.expect(private.stat().st_uid == 0, "an export gave the user a directory of their choice")
    rig.tarn("mount", rig.url, point, "--cache-size", "0", "--log-file", theirs / "link/new/log")
    rig.expect(not os.listdir(private), "the log was made in a directory of the user's choice")
