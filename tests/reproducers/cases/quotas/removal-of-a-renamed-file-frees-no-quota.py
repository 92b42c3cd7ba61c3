"""A file that one mount removes stops counting on the others, even if one of them had renamed it, so that the remover's kernel still has its old name."""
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
