"""`link` succeeds while a `rename` on the same mount replaces the only other name of its file, and the counts of links come out right."""
import os
import threading


def run(rig):
    rig.start(latency="300")
    a = rig.mount("a")

    def link():
        try:
            os.link(a / "copy/index", a / "links/other")
        except FileNotFoundError:
            rig.expect(False, "a link to an existing file gave ENOENT")

    for directory in "repository", "copy", "links":
        (a / directory).mkdir()
    (a / "repository/index").touch()
    os.link(a / "repository/index", a / "copy/index")
    (a / "repository/index.lock").write_text("new")
    linker = threading.Timer(0.1, link)
    linker.start()
    os.rename(a / "repository/index.lock", a / "repository/index")
    linker.join()
    counts = [os.stat(a / name).st_nlink for name in ("repository/index", "copy/index")]
    rig.expect(rig.findings or counts == [1, 2], f"the files have {counts} links")
