"""A write or a truncation that is killed while it waits for a stalled mapper ends with no effect, and so costs that mount none of its stores."""
import subprocess
import sys
import time

STORER = """
import mmap, os, sys
pages = mmap.mmap(fd := os.open(sys.argv[1], os.O_RDWR), 0)
pages[:4] = b"mine"
os.pread(fd, 4, 0)  # This has the page written back.
print(flush=True)
input()
pages.flush()
"""
CHANGES = {
    "written": "os.pwrite(os.open(path, os.O_WRONLY), b'your', 2000)",
    "shortened": "os.ftruncate(os.open(path, os.O_WRONLY), 2000)",
    "emptied": "os.open(path, os.O_WRONLY | os.O_TRUNC)",
}


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    storers = {}
    for name in CHANGES:
        (b / name).write_bytes(b"." * 4096)
        storers[name] = subprocess.Popen([sys.executable, "-c", STORER, a / name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        storers[name].stdout.readline()
    rig.pause("a")
    changers = [subprocess.Popen([sys.executable, "-c", f"import os; path = '{b / name}'; {change}"]) for name, change in CHANGES.items()]
    time.sleep(6)
    for changer in changers:
        changer.kill()
    time.sleep(6)
    rig.resume("a")
    for changer in changers:
        changer.wait()
    for name, storer in storers.items():
        storer.communicate(b"\n")
        rig.expect(storer.returncode == 0, f"msync of the {name} file failed")
        rig.expect((b / name).read_bytes() == b"mine".ljust(4096, b"."), f"the {name} file has the wrong bytes")
