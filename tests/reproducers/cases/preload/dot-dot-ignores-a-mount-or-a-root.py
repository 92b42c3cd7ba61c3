"""A `..` that stays below a path's start still stops at the process's root, and enters what is mounted where it arrives."""
from preloaded import expect_no_difference

PROGRAM = """
import os
assert os.path.exists("sub/../file")
{}
print(os.path.exists("sub/../file"))
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    (mount / "d/sub").mkdir(parents=True)
    (mount / "d/file").touch()
    for change in "os.chroot('sub')", f"assert not os.system('mount -t tmpfs none {mount}/d')":
        expect_no_difference(rig, mount / "d", "unshare", "--mount", "python3", "-c", PROGRAM.format(change))
