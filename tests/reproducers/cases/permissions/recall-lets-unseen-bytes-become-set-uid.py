"""A user's bytes that root has not seen do not become set-uid root, whichever of root's calls on another mount commits them."""
import os
import stat


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    a.chmod(0o1777)
    for name in "rename", "link", "fsync", "open":
        step, path = None if os.environ.get("CONTROL") else name, b / name
        os.seteuid(1000)
        file = os.open(a / name, os.O_CREAT | os.O_RDWR)
        os.write(file, b"reviewed"), os.fsync(file), os.pwrite(file, b"replaced", 0)
        os.seteuid(0)
        reviewed = path.read_text()
        if step == "rename":
            path = path.rename(b / "installed")
        if step == "link":
            os.link(path, b / "linked")
        if step == "fsync":
            with open(path) as same:
                os.fsync(same)
        os.chown(path, 0, 0)
        if step == "open":
            os.seteuid(1000)
            os.close(os.open(path, os.O_RDONLY))
            os.seteuid(0)
        path.chmod(0o4755)
        os.close(file)
        found = path.read_text()
        rig.expect(found == reviewed or not path.stat().st_mode & stat.S_ISUID, f"{name}: root read {reviewed!r}, and {found!r} is set-uid root")
