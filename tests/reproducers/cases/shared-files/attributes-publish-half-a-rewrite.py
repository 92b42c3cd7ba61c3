"""Other mounts see a rewritten file go from old to new, whoever changes its mode, times or extended attributes meanwhile.

Another program's change, as by `chmod -R` or `touch`, publishes no part of the rewrite. Nor does the writer's own publish an empty file.
The exception is a mode that grants something, which the old bytes must never get.
"""
import os
import subprocess
import sys

CHANGES = {"chmod": "os.chmod(path, 0o640)", "set-uid": "os.chmod(path, 0o4755)", "touch": "os.utime(path)",
           "time": "os.utime(path, (7, 7))", "xattr": "os.setxattr(path, 'user.tag', b'x')"}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name, change in CHANGES.items():
        for who, first in ("the writer", b""), ("another program", b""), ("another program", b"first half, "):
            path, there = a / name, b / name
            path.write_bytes(b"old"), path.chmod(0o644)
            # It starts before the open, since its `exec` would close a duplicate.
            other = subprocess.Popen([sys.executable, "-c", f"import os; path = input(); path and {change}"], stdin=subprocess.PIPE, text=True)
            file = os.open(path, os.O_WRONLY | os.O_TRUNC)
            os.write(file, first)
            if who == "the writer":
                eval(change)
            other.communicate("\n" if who == "the writer" else f"{path}\n")
            seen = there.read_bytes()
            rig.expect(seen == (first if name == "set-uid" else b"old"), f"after {name} by {who}, another mount reads {seen}")
            if name == "time":
                os.close(file)
                rig.expect(there.stat().st_mtime == 7, "the commit has replaced a time that was set after its writes")
            elif name == "set-uid":
                os.close(file)
                rig.expect(there.stat().st_mode & 0o4000, "the commit has cleared a bit that was set after its writes")
            else:
                os.write(file, b"second half"), os.close(file)
                rig.expect(there.read_bytes() == first + b"second half", f"after {name}, the rewrite is not whole")
