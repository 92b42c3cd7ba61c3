"""A fork that is made beside unsaved writes can be given to another user. It still does not put a file that lacks them in place of a saved one."""
import errno
import subprocess
import sys

WRITER = """
import os, sys
os.write(os.open("database", os.O_RDWR), b"new"), os.write(os.open("draft", os.O_WRONLY | os.O_CREAT), b"new")
os.fsync(os.open("other", os.O_WRONLY | os.O_CREAT))  # This stores the marks.
print(flush=True), sys.stdin.read()
"""


def run(rig):
    rig.start(latency="5")
    parent = rig.mount("parent")
    for name in "database", "saved":
        (parent / name).write_text("old")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=parent, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    writer.communicate()
    fork = rig.mount("fork", url="s3://b/fork")
    assert (fork / "database").read_text() == "old"
    done = subprocess.run(["chown", "-R", "1234:1234", fork], check=False, capture_output=True, text=True)
    rig.expect(done.returncode == 0 and (fork / "database").stat().st_uid == 1234, f"chown -R said {done.stderr!r}")
    try:
        (fork / "draft").rename(fork / "saved")
    except OSError as error:
        assert error.errno == errno.EIO
    rig.expect((fork / "saved").read_text() == "old", "a rename has replaced a saved file with one that lacks its writes")
