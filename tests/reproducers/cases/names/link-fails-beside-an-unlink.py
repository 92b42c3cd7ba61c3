"""`link` succeeds while the removal of its file's only other name waits for the store on the same mount."""
import os
import threading


def run(rig):
    rig.start(latency="300")
    a = rig.mount("a")

    def link():
        try:
            os.link(a / "file", a / "links/other")
        except FileNotFoundError:
            rig.expect(False, "a link to an existing file gave ENOENT")

    (a / "links").mkdir()
    (a / "file").touch()
    os.link(a / "file", a / "file.lock")
    (a / "file.lock").write_text("held")
    linker = threading.Timer(0.1, link)
    linker.start()
    os.unlink(a / "file.lock")
    linker.join()
