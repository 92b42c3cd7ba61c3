"""Root exports a user's volume to a path in that user's directory. A link that the user puts there wins them no directory of root's, such
as an empty /etc/cron.d, and no files in one. A link to a directory of their own is followed, which is the control.
"""
import os


def run(rig):
    rig.start(latency="5")
    mount = rig.mount("a")
    (mount / "job").write_text("the user's")
    for path in mount, mount / "job":
        os.chown(path, 1000, 1000)
    rig.umount("a")
    theirs, own, private = rig.home / "theirs", rig.home / "own", rig.home / "private"
    for directory in theirs, own, private:
        directory.mkdir()
    (theirs / "rescued").symlink_to(private)
    (theirs / "disk").symlink_to(own)
    for path in theirs, own, *theirs.iterdir():
        os.lchown(path, 1000, 1000)

    for target in "rescued", "rescued/new":
        rig.tarn("export", rig.url, theirs / target)
        rig.expect(private.stat().st_uid == 0, f"an export to {target} gave the user a directory of their choice")
        rig.expect(not os.listdir(private), f"an export to {target} put the user's files in a directory of their choice")
    rig.tarn("export", rig.url, theirs / "disk/new/copy", check=True)
    assert (own / "new/copy/job").exists(), "the control failed"
