"""A directory can be moved into one that used to be below it, once another mount has moved a directory between them away."""
import os


def run(rig):
    rig.start(latency="1")
    there = rig.mount("a")
    for case in "in", "out":
        (there / case / "top/middle/bottom/leaf").mkdir(parents=True)
    here = rig.mount("b")
    for case in "in", "out":
        bottom = os.open(here / case / "top/middle/bottom", os.O_PATH)
        os.rename(there / case / "top/middle", there / case / "middle")
        os.listdir(here / case)
        for _ in range(3):
            os.stat(".", dir_fd=bottom)
        try:
            if case == "in":
                os.rename(here / case / "top", "top", dst_dir_fd=bottom)
            else:
                os.rename("leaf", here / case / "top", src_dir_fd=bottom)
        except OSError as error:
            rig.expect(False, f"{case}: the rename gave {error.strerror}")
