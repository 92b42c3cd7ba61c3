"""A renamed directory takes along a filesystem that is mounted below it, even if another mount has moved a subdirectory out of it."""
import os

from rig import sh


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for path in "todo/job/scratch", "todo/job/output", "done":
        (a / path).mkdir(parents=True)
    sh("mount", "-t", "tmpfs", "none", b / "todo/job/scratch")
    (b / "todo/job/scratch/notes").write_text("work")
    os.stat(b / "todo/job/output")
    (a / "todo/job/output").rename(a / "published")
    rig.tarn("upgrade", b, check=True)
    os.rename(b / "todo/job", b / "done/job")
    rig.expect((b / "done/job/scratch/notes").exists(), "the tmpfs below the renamed directory has been detached")
