"""A file that has been synced is found after a crash under the path that it then had.

A directory above an unchanged file is renamed. The file is then synced, on the same mount or on another that opens it by its new path,
and every mount that knows of the rename is killed.
"""
import os
import signal


def run(rig):
    rig.start(latency="50")
    reader = rig.mount("reader")
    for name in "same", "another":
        renamer = rig.mount(f"{name}-renamer")
        syncer = renamer if name == "same" else rig.mount(f"{name}-syncer")
        (renamer / name / "draft/inner").mkdir(parents=True)
        (renamer / name / "draft/inner/file").write_text("work")
        os.rename(renamer / name / "draft", renamer / name / "final")
        os.fsync(os.open(syncer / name / "final/inner/file", os.O_RDONLY))
        for mount in {renamer, syncer}:
            os.kill(rig.pids[mount.name], signal.SIGKILL)
        rig.expect(os.listdir(reader / name) == ["final"], f"{name}: the synced file is back under its old path")
