"""A fork that is made beside unsaved writes can be given to another user. It still does not put a file that lacks them in place of a saved one."""
import errno
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    parent = rig.mount("parent")
    for name in "database", "saved":
        (parent / name).write_text("old")
    with open(parent / "database", "r+b", buffering=0) as database, open(parent / "draft", "wb", buffering=0) as draft:
        database.write(b"new"), draft.write(b"new")
        with open(parent / "other", "w") as other:
            os.fsync(other.fileno())  # This stores the marks.
        rig.tarn("fork", rig.url, "s3://b/fork", check=True)
        fork = rig.mount("fork", url="s3://b/fork")
    assert (fork / "database").read_text() == "old"
    done = subprocess.run(["chown", "-R", "1234:1234", fork], capture_output=True, text=True)
    rig.expect(done.returncode == 0 and (fork / "database").stat().st_uid == 1234, f"chown -R said {done.stderr!r}")
    try:
        (fork / "draft").rename(fork / "saved")
    except OSError as error:
        assert error.errno == errno.EIO
    rig.expect((fork / "saved").read_text() == "old", "a rename has replaced a saved file with one that lacks its writes")
