"""A lapse loses a deferred close. After `tarn rejoin`, that file is not renamed over a saved one, and `syncfs` reports the loss once."""
import contextlib
import subprocess
import time


def run(rig):
    rig.start(latency="300")
    other, a = rig.mount("other"), rig.mount("a", "--async-close")
    (other / "file").write_text("old"), (other / "next").write_text("")
    (a / "next").chmod(0o600)
    time.sleep(3)
    with open(a / "next", "w", buffering=1) as file:
        file.write("new\n")
        rig.cut("a", peers=False)
    rig.pause("a"), rig.kill("other")
    time.sleep(2)
    third = rig.mount("third")
    time.sleep(36)
    rig.heal("a"), rig.resume("a")
    time.sleep(3)
    assert (third / "next").read_text() == "", "the close was not lost"
    rig.tarn("rejoin", a)
    (a / "probe").write_text("it writes again")
    with contextlib.suppress(OSError):
        (a / "next").rename(a / "file")
    found = (third / "file").read_text()
    rig.expect(found == "old", f"the file holds {found!r}")
    statuses = [subprocess.run(["sync", "-f", a], check=False).returncode for _ in range(2)]
    rig.expect(statuses == [1, 0], f"two calls of syncfs gave {statuses}")
    (a / "next").write_text("new")
    (a / "next").rename(a / "file")
