"""A mount removes a file that another mount has renamed. Nothing has it open, yet the other mounts go on counting it, and give EDQUOT.

Cause: the remover charges for the file until its kernel forgets it, and that kernel still has the old name. Only `statfs` or a
refused write on the removing mount asks the kernel to let go (`outlast_removals` in `fs/src/quota/nameless.rs`), or else a compaction.
Possible fix: ask that soon after every removal whose charge has not ended.
"""
import os
import time


def run(rig):
    rig.start("--quota", 10 << 20)
    a, b, data = rig.mount("a"), rig.mount("b"), os.urandom(8 << 20)
    for renamer in a, b:
        (a / "log").write_bytes(data)
        (renamer / "log").rename(renamer / "log.1")
        (a / "log.1").unlink()
        time.sleep(3)
        try:
            (b / "new").write_bytes(data)
        except OSError as error:
            rig.expect(False, f"3 s after a removed the only file, which {renamer.name} had renamed, a write on b gave {error.strerror}")
        (b / "new").unlink()
        time.sleep(1.5)
