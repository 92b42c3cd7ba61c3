"""Under a daemon in another pid namespace, another program that sets a file's time commits half of its rewrite by `write`.

A rewrite through a mapping is spared. The control is a daemon that sees its callers.

Such a daemon takes every caller for the writer.
"""
import mmap
import subprocess
import sys

OLD = b"o" * 4096


def run(rig):
    rig.start(latency="5")
    b = rig.mount("b")
    for a in rig.mount("control"), rig.mount("unseen", prefix=rig.container()):
        for how in "write", "mapping":
            (a / how).write_bytes(OLD)
            # It starts before the open, since its `exec` would close a duplicate.
            other = subprocess.Popen([sys.executable, "-c", "import os; os.utime(input(), (7, 7))"], stdin=subprocess.PIPE, text=True)
            with open(a / how, "w+b", 0) as file:
                file.truncate(len(OLD))
                with mmap.mmap(file.fileno(), 0) as pages:
                    (file if how == "write" else pages).write(b"half")
                    other.communicate(f"{a / how}\n")
                    is_whole = (b / how).read_bytes() == OLD
            assert a.name != "control" or is_whole, "the control failed"
            rig.expect(is_whole, f"another mount read half of a rewrite by {how}")
