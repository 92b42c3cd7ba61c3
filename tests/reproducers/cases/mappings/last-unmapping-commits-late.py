"""Whatever follows the last unmapping of a closed file comes after the commit of its stores.

Another mount reads the new bytes, and what it writes and syncs stays. A stamp that is closed afterwards does not outlive them
in a crash. The control closes the file after unmapping it.
"""
import os
import subprocess

from late_stores import SOURCE

SIZE = 8 << 20


def run(rig):
    rig.start()
    b, fill = rig.mount("b"), rig.compile(SOURCE)
    for close in "late", "early":
        a = rig.mount(close)
        for name in "read", "written", "crashed":
            (a / name).write_bytes(b"o" * SIZE)

        def first_byte(name):
            with open(b / name, "rb", 0) as file:
                return file.read(1)

        subprocess.run([fill, a / "read", close], check=True)
        is_fresh = first_byte("read") == b"n"

        subprocess.run([fill, a / "written", close], check=True)
        with open(b / "written", "r+b", 0) as file:
            file.write(b"w")
            os.fsync(file.fileno())
        with open(a / "written", "rb") as file:
            os.fsync(file.fileno())
        is_kept = first_byte("written") == b"w"

        subprocess.run([fill, a / "crashed", close], check=True)
        (a / f"{close}.stamp").write_text("done")
        rig.kill(close)
        is_saved = (b / f"{close}.stamp").read_text() == "done" and first_byte("crashed") == b"n"

        assert close == "early" or (is_fresh and is_kept and is_saved), "the control failed"
        rig.expect(is_fresh, "another mount read the old bytes after the program had ended")
        rig.expect(is_kept, "another mount's later, synced write was replaced")
        rig.expect(is_saved, "a crash kept a later stamp and lost the stores")
