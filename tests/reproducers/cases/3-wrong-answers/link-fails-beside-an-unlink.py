"""`link` can give ENOENT for a file that exists, if the only other name of that file is being removed on the same mount.

Cause: the lookup gives the kernel the new count of links. The kernel then takes one off for the `unlink`, and refuses to link an inode whose count is 0.
That is rare, but the removal of a lock file waits for the store between the two.
Possible fix: show the old count until the `unlink` is known to have returned.
"""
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
