"""A table shows nothing below a directory of mode 0711, until its readers have named the way there."""
import contextlib
import os
import struct

REQUEST = "system.tarn.table1."
NAME = b"offer-for-bob.pdf"


def run(rig):
    rig.start(latency="2")
    a = rig.mount("a")
    home, own = a / "alice", a / "eve"
    (home / "k3xq9vw2mz7r").mkdir(parents=True)
    (home / "k3xq9vw2mz7r" / NAME.decode()).write_text("private")
    own.mkdir()
    os.chown(home, 1000, 1000), os.chown(own, 2000, 2000)
    home.chmod(0o700 if os.environ.get("CONTROL") else 0o711)
    os.listdir(home / "k3xq9vw2mz7r")  # Its owner has used it lately.
    heard, tell = os.pipe()

    def look():
        assert not os.access(home, os.R_OK)
        path = os.getxattr(a, REQUEST)
        with open(path, "rb") as table:
            secret = struct.unpack("7Q", table.read(56))[5:]  # Every reader is given it, in the table's header.
            last = os.stat(own).st_ino
            for inode in range(max(1, last - 20), last):
                with contextlib.suppress(OSError):
                    os.getxattr(a, REQUEST + "%016x%016x%016xx" % (*secret, inode))  # noqa: UP031
            # A table keeps a name in big-endian words.
            os.write(tell, b"y" if NAME[:8][::-1] + NAME[8:16][::-1] in table.read() else b"n")

    rig.tenant(2000, look)
    rig.expect(os.read(heard, 1) == b"n", f"another user's table shows {NAME.decode()}, in a directory whose name that user could not learn")
