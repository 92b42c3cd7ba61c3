"""Files that two mounts have made differ in the low 32 bits of their inode numbers, or `cpio` would restore them as one.

This compares what the `newc` format keeps, and so needs no `cpio`. The control is two files of one mount.
"""
import os


def number_in_an_archive(path):
    path.write_text(path.name)
    os.link(path, path.with_suffix(".link"))
    return path.stat().st_ino % (1 << 32)


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    of_a, of_b = ({number_in_an_archive(point / f"{point.name}{n}") for n in range(10)} for point in (a, b))
    assert len(of_a) == len(of_b) == 10, "the control failed"
    rig.expect(not of_a & of_b, f"cpio would take {len(of_a & of_b)} of 10 files for links to another mount's")
