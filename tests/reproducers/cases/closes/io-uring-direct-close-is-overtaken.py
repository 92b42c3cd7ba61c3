"""Once one of io_uring's direct descriptors is closed, other mounts see its writes, and a later close or fsync of a directory saves them."""
import os
import subprocess

from direct_descriptors import SOURCE


def run(rig):
    rig.start()
    b, save = rig.mount("b"), rig.compile(SOURCE)
    for later in "close", "fsync":
        a = rig.mount(later)
        for name in "read", "crashed":
            (a / name).write_bytes(b"old")
        subprocess.run([save, a / "read", "direct"], check=True)
        rig.expect((b / "read").stat().st_size > 3, "another mount saw the old size after the close")
        subprocess.run([save, a / "crashed", "direct"], check=True)
        if later == "close":
            (a / "stamp").write_text("done")
        else:
            os.fsync(os.open(a, os.O_RDONLY))
        rig.kill(later)
        rig.expect((b / "crashed").stat().st_size > 3, f"a crash after a later {later} lost the file")
