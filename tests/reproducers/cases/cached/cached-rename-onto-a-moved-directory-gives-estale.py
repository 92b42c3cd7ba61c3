"""A rename with RENAME_NOREPLACE gives EEXIST if another mount has just moved a directory to its target, however much of its paths is kept."""
import ctypes
import errno

import cached

AT_FDCWD, RENAME_NOREPLACE = -100, 1


def run(rig):
    rig.start(latency="0-1")
    here, there = cached.mount(rig, "a"), rig.mount("b")
    for number in range(5):
        top = f"{number}/one/two"
        for name in "ours", "theirs":
            (here / top / "drafts" / name).mkdir(parents=True)
        (here / top / "settled").write_text("so that all is durable")
        cached.warm(here / top / "drafts/ours", here / top / "drafts/theirs")
        (there / top / "drafts/theirs").rename(there / top / "nest")
        (there / top / "settled").write_text("again")
        cached.warm(here, here / str(number), here / str(number) / "one")
        failed = cached.libc.renameat2(AT_FDCWD, bytes(here / top / "drafts/ours"), AT_FDCWD, bytes(here / top / "nest"), RENAME_NOREPLACE)
        outcome = errno.errorcode[ctypes.get_errno()] if failed else "success"
        rig.expect(outcome == "EEXIST", f"round {number} gave {outcome}")
