"""A directory that its caller has only as a read-only mount, inside a writable one, cannot be marked as rebuildable."""
import os

from rig import sh

USER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]


def run(rig):
    rig.start(latency="5")
    a, view = rig.mount("a"), rig.home / "view"
    (a / "records").mkdir(), view.mkdir()
    os.chown(a / "records", 1000, 1000)
    (a / "records/earlier").write_text("saved")
    sh("mount", "--bind", "--make-private", a, view)
    sh("mount", "--bind", "-o", "ro", a / "records", view / "records")
    assert not os.access(view / "records", os.W_OK)
    if os.environ.get("CONTROL") != "1":
        rig.tarn("rebuildable", view / "records", prefix=USER)
    sh("umount", "-R", view)
    if rig.expect("records" not in rig.tarn("status", a, check=True).stdout, "a user marked a directory that it has only read-only"):
        return
    rig.cut("a")
    (a / "records/ledger").write_text("closed")
    rig.kill("a")
    rig.tarn("export", rig.url, rig.home / "out", check=True)
    rig.expect((rig.home / "out/records/ledger").exists(), "a file that a writer then closed there was lost with its mount")
