"""Under a daemon in another pid namespace, a `read` of over 1 MiB can show parts of two commits. So can one through io_uring or Linux's AIO, or by a 32-bit program.

Cause: the kernel sends the call in pieces, and only its thread shows whether a piece goes on with a call or begins the next, which must show the later commit.
Fix: none, if the thread cannot be inspected (journal/bugs/large-read-mixes-two-commits.md).
"""
import os
import subprocess
import threading

SIZE = 8 << 20


def run(rig):
    rig.start(latency="0")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a, b = rig.mount("a", prefix=("nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children")), rig.mount("b")
    (b / "f").write_bytes(bytes(SIZE))
    writer = threading.Thread(target=lambda: [(b / "f").write_bytes(bytes([letter]) * SIZE) for letter in range(20)])
    writer.start()
    here, is_whole = os.open(a / "f", os.O_RDONLY), True
    while writer.is_alive():
        found = os.pread(here, SIZE, 0)
        is_whole &= found == found[:1] * SIZE
    rig.expect(is_whole, "a read showed parts of two commits")
