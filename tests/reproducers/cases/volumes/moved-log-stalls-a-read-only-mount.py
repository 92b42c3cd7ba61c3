"""After `tarn move-log`, a call on a mount with read-only keys that was already running does not wait as in an outage.

The command cannot know of such a mount. The control is a mount that starts afterwards.
"""
import subprocess

READER = {"AWS_ACCESS_KEY_ID": "reader"}
BOUND = 20


def run(rig):
    rig.start("--read-only-keys", latency="5")
    (rig.mount("writer") / "f").write_text("text")
    rig.umount("writer")
    earlier = rig.mount("earlier", "--read-only", env=READER) / "f"
    assert earlier.read_text() == "text"
    rig.tarn("move-log", rig.url, "--to", "s3://logs/v", check=True)
    assert (rig.mount("later", "--read-only", env=READER) / "f").read_text() == "text", "the control failed"
    try:
        subprocess.Popen(["cat", earlier]).wait(BOUND)
    except subprocess.TimeoutExpired:
        rig.expect(False, f"a read had neither succeeded nor failed after {BOUND} s")
