"""Under a daemon in another pid namespace, a program that sets a file's time commits no half of a rewrite through a mapping.

The time outlasts the write-back of the earlier stores.
"""
import mmap
import subprocess
import sys

OLD = b"o" * 4096


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("unseen", prefix=rig.container())
    (a / "file").write_bytes(OLD)
    # It starts before the open, since its `exec` would close a duplicate.
    touch = "import os; path = input(); os.utime(path, (6, 6)); os.utime(path, (7, 7))"
    other = subprocess.Popen([sys.executable, "-c", touch], stdin=subprocess.PIPE, text=True)
    with open(a / "file", "w+b", 0) as file:
        file.truncate(len(OLD))
        with mmap.mmap(file.fileno(), 0) as pages:
            pages.write(b"half")
            other.communicate(f"{a / 'file'}\n")
            rig.expect((b / "file").read_bytes() == OLD, "another mount read half of the rewrite")
    rig.expect((b / "file").read_bytes().startswith(b"half"), "the close did not commit the stores")
    rig.expect((b / "file").stat().st_mtime == 7, "the chosen time was undone")
