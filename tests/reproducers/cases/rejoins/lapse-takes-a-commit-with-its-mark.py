"""A lone mount lapses with a deferred close of an existing file unstored, and the file's mark too. After `tarn rejoin`, no mount puts that file in place of a saved one."""
import contextlib
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--async-close")
    (a / "file").write_text("old"), (a / "next").write_text("")
    time.sleep(3)
    (a / "next").stat(), rig.cut("a")
    (a / "next").write_text("new")
    rig.pause("a")
    b = rig.mount("b")
    time.sleep(36)
    rig.heal("a"), rig.resume("a")
    time.sleep(3)
    assert (b / "next").read_text() == "", "the close was not lost"
    rig.tarn("rejoin", a, check=True)
    for mount in b, a:
        with contextlib.suppress(OSError):
            (mount / "next").rename(mount / "file")
        found = (b / "file").read_text()
        rig.expect(found == "old", f"the rename on {mount.name} replaced a saved file with {found!r}")
