"""A write on a mount that is cut off for 20 s, while the others have the store, costs only time."""
import os
import subprocess


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("old")
    file = os.open(a / "file", os.O_WRONLY)
    rig.cut("a")
    subprocess.Popen([*rig.host("a"), "sh", "-c", "sleep 20; nft flush ruleset"])
    try:
        os.pwrite(file, b"new", 0)
        os.close(file)
    except OSError as error:
        rig.expect(False, f"the write failed: {error.strerror}")
    rig.expect((b / "file").read_text() == "new", "the write was lost")
