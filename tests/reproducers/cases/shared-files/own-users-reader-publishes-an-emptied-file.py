"""`flock FILE cat FILE` does not commit a rewrite that its user has just begun, even under a daemon that may not trace its callers."""
import subprocess

OLD = b"the old bytes"


def run(rig):
    rig.start(latency="5")
    b, a, untraced = rig.mount("b"), rig.mount("a"), rig.mount("untraced", prefix=rig.without_tracing())
    for path, lock in (a / "control", ""), (a / "exclusive", 'flock "$0"'), (untraced / "shared", 'flock -s "$0"'):
        path.write_bytes(OLD)
        # It starts before the open, since its `exec` would close a duplicate.
        reader = subprocess.Popen(["sh", "-c", f'read go; {lock} cat "$0"; sleep 0.3', path], stdin=subprocess.PIPE)
        with open(path, "wb", 0):
            reader.communicate(b"\n")
            seen = (b / path.name).read_bytes()
        assert lock or seen == OLD, "the control failed"
        rig.expect(seen == OLD, f"{path.name}: another mount read {seen}")
