"""Another user's table lists nothing in a directory that has been moved to a secret name below one of mode 0711."""
import contextlib
import os
import struct

REQUEST = "system.tarn.table1."
NAME = b"offer-for-bob.pdf"


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a")
    (a / "drafts").mkdir(), (a / "hidden").mkdir(0o711)
    inode, (heard, tell) = (a / "drafts").stat().st_ino, os.pipe()

    def ask(directory, name):
        with open(os.getxattr(a, REQUEST), "rb") as table:
            secret = struct.unpack("7Q", table.read(56))[5:]
            with contextlib.suppress(OSError):
                os.getxattr(a, REQUEST + "".join(f"{it:016x}" for it in (*secret, directory)) + name)
            return table.read()

    def look():
        assert not os.access(a / "hidden", os.R_OK)
        # A table keeps a name in big-endian words.
        os.write(tell, b"y" if NAME[:8][::-1] + NAME[8:16][::-1] in ask(inode, "x") else b"n")

    if os.environ.get("CONTROL") != "1":
        rig.tenant(2000, lambda: ask(a.stat().st_ino, "drafts"))  # As the library does for a `stat`.
    (a / "drafts").rename(a / "hidden/k3xq9vw2mz7r")
    (a / "hidden/k3xq9vw2mz7r" / NAME.decode()).write_text("private")
    os.listdir(a / "hidden/k3xq9vw2mz7r")
    rig.tenant(2000, look)
    rig.expect(os.read(heard, 1) == b"n", f"another user's table shows {NAME.decode()}, which was made after the move")
