"""A time that a stalled mount had set on a directory stays, if others have since written only further down. Later changes to one that is dated afresh are no conflict."""
import os


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "outer/inner").mkdir(parents=True), (a / "saved").write_text("")
    for directory in "outer", "outer/inner":
        os.utime(a / directory, (1000, 1000))
        os.utime(a / directory, (2000, 2000))
        os.chmod(a / directory, 0o750)
    rig.pause("a")
    (b / "outer/inner/file").write_text("work")
    rig.resume("a")
    try:
        (a / "afterwards").write_text("")
    except OSError:
        return rig.expect(False, "the mount lapsed")
    outer, inner = os.stat(b / "outer"), os.stat(b / "outer/inner")
    rig.expect(outer.st_mtime == 2000, "a chosen time was moved")
    rig.expect(inner.st_mtime > 2000 and inner.st_mode & 0o777 == 0o750, f"the directory with the new file has {inner}")
