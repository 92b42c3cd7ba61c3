"""Setting a file's time, as `touch -d` does, commits no part of another mount's rewrite. That time lasts unless a write follows it."""
import os
import time

CHOSEN = 1_577_836_800


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, rest in ("finished", b""), ("unfinished", b", second half"):
        (a / name).write_bytes(b"old")
        began, file = time.time(), os.open(a / name, os.O_WRONLY | os.O_TRUNC)
        os.write(file, b"first half")
        os.utime(b / name, (CHOSEN, CHOSEN))
        seen = (b / name).read_bytes()
        rig.expect(seen == b"old", f"another mount reads {seen}")
        rig.expect(os.fstat(file).st_mtime == (b / name).stat().st_mtime == CHOSEN, "the time does not show on both mounts")
        os.write(file, rest), os.close(file)
        assert (b / name).read_bytes() == b"first half" + rest
        modified = (b / name).stat().st_mtime
        rig.expect(modified > began - 1 if rest else modified == CHOSEN, f"the {name} rewrite's time is {modified}")
