"""Any user can list what lies below a directory of mode 0711, with sizes, owners and times, without knowing the names that lead there.

Kind: security
Needs: plain use (an ordinary user of a shared mount; nobody need use `tarn preload` or `tarn run`)
Promise: 182, "A table holds only what its readers may see", and 41. On ext4 a subdirectory of a 0711 directory, such as a home
directory, is out of reach until its name is known. Tarn's own tables in /dev/shm are guarded in just that way.
Cause: `Filling::reach` in crates/fuse/src/tables/filling.rs. A request names its directory by inode number, and `reach` only checks
that each ancestor may be searched, not that the audience could have learnt the way. Inode numbers are consecutive, so the user
counts back from one of their own. Read, and confirmed by the control.
Fix: accept a directory only if the table already holds it, as `reach` demands where there are mount points, or if each ancestor
may be read too.
Seen: 4 of 4 runs; the control held in 2 of 2.
"""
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
