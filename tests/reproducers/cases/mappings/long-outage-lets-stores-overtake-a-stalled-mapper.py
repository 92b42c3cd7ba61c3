"""A mount that was paused for 7 s loses its stores with `EIO`, if another stores to other bytes of their page meanwhile, and an outage of over 40 s follows.

Kind: broken-promise
Cause: the other's write-back stops waiting at its deadline, and a page that is staged whole fits no other commit (journal/stalled-mappers.md).
"""
import os
import subprocess
import sys
import time

STORER = """
import mmap, os, sys
pages, at = mmap.mmap(fd := os.open(sys.argv[1], os.O_RDWR), 0), int(sys.argv[2])
pages[at] = ord("x")
if at == 0:
    os.pread(fd, 1, 0)  # This has the page written back.
print(flush=True)
input()
pages.flush()
"""


def store(path, at):
    storer = subprocess.Popen([sys.executable, "-c", STORER, path, str(at)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    storer.stdout.readline()
    return storer


def run(rig):
    rig.start(latency="5")
    steward, a, b = rig.mount("steward"), rig.mount("a"), rig.mount("b")
    (steward / "file").write_bytes(b"." * 4096)
    first = store(a / "file", 0)
    rig.pause("a")
    os.chmod(steward / "file", 0o600)  # This has the mount suspended.
    time.sleep(1)
    second = store(b / "file", 100)
    second.stdin.write(b"\n")
    time.sleep(2)
    rig.control(down=True)
    time.sleep(2)
    rig.resume("a")
    time.sleep(45)
    rig.control(down=False)
    rig.expect(second.wait() == 0, "the later store's msync failed")
    first.communicate(b"\n")
    rig.expect(first.returncode == 0, "the paused mount's msync failed")
    rig.expect((steward / "file").read_bytes()[0:101:100] == b"xx", "a store is lost")
