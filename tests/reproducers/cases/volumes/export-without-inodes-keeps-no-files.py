"""An export to a filesystem with too few inodes keeps as many files as fit, since it makes their directories first."""
from rig import sh

FILES = 60


def run(rig):
    rig.start(latency="2")
    directory = rig.mount("a") / "directory"
    directory.mkdir()
    for number in range(FILES):
        (directory / str(number)).write_text("text")

    def export(inodes):
        target = rig.home / f"target{inodes}"
        target.mkdir()
        sh("mount", "-t", "tmpfs", "-o", f"nr_inodes={inodes}", "none", target)
        done = rig.tarn("export", rig.url, target)
        return done, sum(path.is_file() for path in target.rglob("*"))

    assert export(2 * FILES)[1] == FILES, "the control failed"
    done, kept = export(FILES - 10)
    assert done.returncode == 1
    rig.expect(kept or "The rest is there" not in done.stderr, f"none of {FILES} files was kept, and it said that the rest is there")
