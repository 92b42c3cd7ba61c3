"""Stores to a mapping whose descriptor has been closed survive an outage of over 40 s that begins before its `munmap`.

No call of the program is left to report their loss.
"""
import subprocess
import sys
import time

OUTAGE = 46
JOB = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR)
page = ctypes.c_void_p(libc.mmap(None, 4096, 3, 1, file, 0))
os.close(file)
ctypes.memmove(page, b"new", 3)
print(flush=True), input()
libc.munmap(page, 4096)
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"old")
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "file"], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    rig.control(down=True)
    time.sleep(3)
    job.stdin.write(b"\n")
    time.sleep(OUTAGE)
    rig.control(down=False)
    job.wait()
    (a / "other").write_text("the mount works again")
    time.sleep(4)
    rig.expect((b / "file").read_bytes() == b"new", "the stores were lost, with no crash and no error")
