"""`flock -s FILE cat FILE`, by a user who may only read the file, commits no part of a rewrite that is under way."""
import subprocess

OLD = b"the old bytes"


def run(rig):
    rig.start(latency="5")
    b = rig.mount("b")
    for name, command in ("control", 'cat "$0"'), ("locked", 'flock -s "$0" cat "$0"'):
        path = rig.mount(name) / name
        path.write_bytes(OLD)
        path.chmod(0o644)
        # It starts before the open, since its `exec` would close a duplicate.
        reader = subprocess.Popen(["sh", "-c", f"read go; {command}", path], user=1000, group=1000, extra_groups=[], stdin=subprocess.PIPE)
        file = open(path, "wb", 0)
        file.write(b"half")
        reader.communicate(b"\n")
        seen = (b / name).read_bytes()
        (path.parent / "stamp").write_text("done")
        rig.kill(name)
        left = (b / name).read_bytes()
        assert name != "control" or seen == left == OLD, "the control failed"
        rig.expect(seen == left == OLD, f"another mount read {seen}, and a crash left {left}")
