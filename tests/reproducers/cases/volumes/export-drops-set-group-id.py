"""`tarn export` by a root without CAP_FSETID does not succeed if a file of another group has lost its set-group-id bit.
"""
import os
import stat


def run(rig):
    source, copy = rig.home / "source", rig.home / "copy"
    source.mkdir()
    (source / "program").write_text("program")
    os.chown(source / "program", 1000, 500)
    (source / "program").chmod(0o2755)
    rig.start("--from", source, latency="5")
    rig.tarn("export", rig.url, rig.home / "control", check=True)
    assert (rig.home / "control/program").stat().st_mode & stat.S_ISGID, "the control failed"
    if rig.tarn("export", rig.url, copy, prefix=("setpriv", "--bounding-set=-fsetid")).returncode == 0:
        rig.expect((copy / "program").stat().st_mode & stat.S_ISGID, "the export succeeded, and a file has lost its set-group-id bit")
