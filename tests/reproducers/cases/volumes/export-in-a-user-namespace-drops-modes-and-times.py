"""A user who is not root exports a volume in a user namespace that does not map the files' owner, as in a rootless container.
The files stay that user's, and have their modes and times.
"""
import os


def run(rig):
    source, target = rig.home / "source", rig.home / "target"
    source.mkdir(), os.chown(source, 1000, 1000)
    (source / "program").write_text("true")
    os.chown(source / "program", 1234, 1234), os.chmod(source / "program", 0o755), os.utime(source / "program", (1000, 1000))
    rig.start("--from", source, latency="2")
    done = rig.tarn("export", rig.url, target, prefix=["unshare", "--map-user=1000", "--map-group=1000"])
    copy = (target / "program").stat()
    rig.expect(done.returncode == 0, f"the export failed: {done.stdout.strip()}")
    rig.expect((copy.st_mode & 0o7777, copy.st_mtime) == (0o755, 1000), f"the copy has mode {copy.st_mode & 0o7777:o} and time {copy.st_mtime:.0f}")
