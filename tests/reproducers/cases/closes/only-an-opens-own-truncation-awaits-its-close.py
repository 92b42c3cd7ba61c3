"""Another mount sees a `truncate` at once, even just after its thread has opened the file, and an open's `O_TRUNC` only with the new bytes.

That holds whether or not the daemon may trace the program, and with an upgrade after the OPEN.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

HOLDER = """
import mmap, os, sys
file, page = os.open(sys.argv[1], os.O_WRONLY), mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
print(flush=True), input()
os.write(file, page), input()
"""


def rewrite_across_upgrade(rig, a, b, slow):
    """A write whose buffer stalls keeps the file's lock, for which the open waits between its two requests."""
    (a / "file").write_bytes(b"old")
    holder = subprocess.Popen(["python3", "-c", HOLDER, a / "file", slow / "page"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    holder.stdout.readline()
    rig.pause("slow")
    holder.stdin.write(b"\n")
    time.sleep(0.5)
    with ThreadPoolExecutor() as pool:
        opening = pool.submit(os.open, a / "file", os.O_WRONLY | os.O_TRUNC)
        time.sleep(0.5)
        try:
            rig.tarn("upgrade", a, check=True)
        finally:
            rig.resume("slow")
        file = opening.result()
    rig.expect((b / "file").read_bytes() == b"old", "an heir has published an open's truncation")
    os.write(file, b"new"), os.close(file), holder.communicate(b"\n")
    rig.expect((b / "file").read_bytes() == b"new", "the rewrite is lost")


def run(rig):
    rig.start(latency="2")
    a, b, untraced = rig.mount("a"), rig.mount("b"), rig.mount("untraced", prefix=rig.without_tracing())
    for top, upgrades in (a, False), (untraced, False), (a, True):
        (top / "file").write_bytes(b"old")
        file = os.open(top / "file", os.O_WRONLY | os.O_TRUNC | os.O_NONBLOCK)
        rig.expect((b / "file").read_bytes() == b"old", f"{top.name}: a rewrite was seen empty")
        os.write(file, b"new"), os.close(file)
        file = os.open(top / "file", os.O_WRONLY)
        if upgrades:
            rig.tarn("upgrade", top, check=True)
        os.truncate(f"/proc/self/fd/{file}", 0)
        rig.expect((b / "file").read_bytes() == b"", f"{top.name}: a truncate was not seen")
        os.close(file)
    rig.tarn("create", "s3://b/slow", check=True)
    slow = rig.mount("slow", url="s3://b/slow")
    (slow / "page").write_bytes(b"o")
    rewrite_across_upgrade(rig, a, b, slow)
