"""A rewrite's commit destroys no confirmed RWF_APPEND write, even if that came after a rival rewrite and its daemon could not inspect it.

Nor does it destroy what a later rewrite has written, as a shell's `>` does. No close fails.
"""
import os

from lost_tokens import succeeds


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    b = rig.mount("untraced", prefix=rig.without_tracing())
    for name in "rewritten", "appended":
        (a / name).write_bytes(b"old")
        ours = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
        os.write(ours, b"ours")
        theirs = os.open(b / name, os.O_RDWR | os.O_TRUNC if name == "rewritten" else os.O_RDWR)
        if name == "rewritten":
            for part in b"", b"their ", b"rewrite":
                os.write(theirs, part), os.close(os.dup(theirs))
        else:
            os.ftruncate(theirs, 0), os.fsync(theirs)
            os.pwritev(theirs, [b"record"], 0, os.RWF_APPEND)
        os.close(theirs)
        rig.expect(succeeds(os.close, ours), f"the close of the {name} file failed")
        found = (b / name).read_bytes()
        rig.expect(found == (b"their rewrite" if name == "rewritten" else b"record"), f"the {name} file is {found}")
