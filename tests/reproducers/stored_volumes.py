"""Small volumes that a release has written, paused and crashed, kept as archives of its store in volumes/.

As a case, this makes the archive of the program that it is run with:

    sudo ARCHIVE=tests/reproducers/volumes/COMMIT.tar.xz tests/reproducers/run THAT_TARN tests/reproducers/stored_volumes.py
"""
import hashlib
import json
import os
import tarfile
from pathlib import Path

ARCHIVES = Path(__file__).resolve().with_name("volumes")
TIMEOUT = 300


def describe(root):
    """All that a tree must keep, by path."""
    def one(path):
        status = path.lstat()
        if path.is_symlink():
            return os.readlink(path)
        if path.is_dir():
            return [status.st_mode]
        attributes = {name: os.getxattr(path, name).hex() for name in os.listxattr(path)}
        return [status.st_mode, status.st_nlink, status.st_mtime_ns, hashlib.sha256(path.read_bytes()).hexdigest(), attributes]

    return {str(path.relative_to(root)): one(path) for path in root.rglob("*")}


def fill(root, name):
    """Adds one of each kind of file. The large one is in packs, and compresses well."""
    (directory := root / name).mkdir(0o750)
    (directory / "large").write_bytes(b"".join(f"{name} {number}\n".encode() * 9000 for number in range(150)))
    (directory / "small").write_text(name)
    (directory / "empty").touch(0o600)
    with open(directory / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"middle", 1 << 20)
        file.truncate(3 << 20)
    os.setxattr(directory / "small", "user.note", name.encode())
    os.link(directory / "small", directory / "link")
    os.symlink("small", directory / "symlink")
    with open(root / "log", "a") as file:
        file.write(f"{name}\n")


def run(rig):
    def has(command):
        return rig.tarn(command, "--help").returncode == 0

    def tarn(*argv):
        return rig.tarn(*argv, check=True, prefix=rig.host("operator"))

    def pause(*names):
        for name in names:
            rig.umount(name).check_returncode()

    def crash(*names):
        for step in rig.pause, rig.kill:
            list(map(step, names))

    rig.start(latency="2")
    tarn("destroy", rig.url, "--yes")
    trees = {}
    for ending, end, flags in ("paused", pause, []), ("crashed", crash, ["--log", "s3://fast/log"] * has("snapshot")):
        url = f"s3://b/{ending}"
        tarn("create", url, *flags, *["--keep", "36500d"] * has("history"))
        fill(a := rig.mount(f"{ending}-a", url=url), "first")
        if has("snapshot"):
            tarn("snapshot", url, "first")
            trees[f"{url}@first"] = describe(a)
        if has("history"):
            # However old it gets, the point that undoes a rollback is not thinned out.
            fill(a, "undone")
            undone = describe(a)
            pause(a.name)
            undo = json.loads(tarn("rollback", url, "--to", "first", "--json").stdout)["undo"]
            trees[f"{url}@{undo}"] = undone
            rig.mount(a.name, url=url)
        fill(b := rig.mount(f"{ending}-b", url=url), "second")
        names = [b.name, a.name]
        if has("fork"):
            tarn("fork", url, f"{url}-fork")
            fill(fork := rig.mount(f"{ending}-fork", url=f"{url}-fork"), "forked")
            trees[f"{url}-fork"] = describe(fork)
            names.append(fork.name)
        if has("merge"):
            (fork / "merged").write_text("first")
            tarn("merge", f"{url}-fork", a)
            (fork / "merged").write_text("second")
            trees[f"{url}-fork"] = describe(fork)
        fill(a, "third"), fill(b, "fourth")
        trees[url] = describe(a)
        end(*names)

    (rig.home / "trees.json").write_text(json.dumps(trees, sort_keys=True))
    with tarfile.open(os.environ["ARCHIVE"], "w:xz") as archive:
        for name in "store", "trees.json":
            archive.add(rig.home / name, name)
