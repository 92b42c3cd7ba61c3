"""A reader that had a file open before its rewrite began commits none of that by giving up a lock, unless the rewriter shares its descriptor."""
import os
import subprocess

SCENES = {
    "shared": ("", "flock -s 3; flock -u 3"),
    "exclusive": ("", "flock -x 3; flock -u 3"),
    "held before": ("flock -s 3", "flock -u 3"),
    "ended by a close": ("flock -s 3", 'exec 3<&-; flock -x "$0" true'),
}


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    for name, (before, during) in SCENES.items():
        (a / name).write_bytes(b"old")
        reader = subprocess.Popen(["sh", "-c", f'exec 3<"$0"\n{before}\necho; read go; {during}', a / name], **options)
        assert reader.stdout.readline()
        with open(a / name, "wb", 0) as file:
            file.write(b"half")
            reader.communicate(b"\n")
            found = (b / name).read_bytes()
        rig.expect(found == b"old", f"{name}: another mount read {found}")
    for closes in False, True:
        (a / "own").write_bytes(b"old")
        lock = os.open(a / "own", os.O_RDONLY)
        helper = subprocess.Popen(["bash", "-c", f"flock -s {lock}; echo; read go; flock -u {lock}"], pass_fds=[lock], **options)
        assert helper.stdout.readline()
        with open(a / "own", "wb", 0) as file:
            file.write(b"new")
            if closes:
                os.close(lock)
            helper.communicate(b"\n")
            found = (b / "own").read_bytes()
        if not closes:
            os.close(lock)
        rig.expect(found == b"new", f"after the end of the rewriter's own lock, another mount read {found}")
