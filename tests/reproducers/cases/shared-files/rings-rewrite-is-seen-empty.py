"""If a process has registered files with io_uring, another mount sees a file empty as soon as a ring has opened it with `O_TRUNC`.

Cause: the open may give a direct descriptor, whose close is never sent, so its truncation is saved at once.
Fix: none is known, since no request says which kind of descriptor it gives, and its entry in the queue may have been used again.
Control: the same on the local disk, where a reader finds the file empty too.
"""
import os
import subprocess

from direct_descriptors import SOURCE


def run(rig):
    rig.start(latency="5")
    a, b = (rig.home, rig.home) if os.environ.get("CONTROL") else (rig.mount("a"), rig.mount("b"))
    (a / "file").write_bytes(b"old")
    source = SOURCE.replace("O_WRONLY", "O_WRONLY | O_TRUNC").replace("int written", "if (write(1, bytes, 1) != 1 || read(0, bytes, 1)) return 1; int written")
    with subprocess.Popen([rig.compile(source), a / "file", "ordinary"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.read(1)
        found = (b / "file").read_bytes()
    rig.expect(found == b"old", f"another mount read {found}")
