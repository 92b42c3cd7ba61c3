"""A program has stored 20 MB to a mapping, which its mount needs 8 s to upload. Another mount's rename of that file gives EIO after 5 s, with no fault.

Kind: hang-or-lapse
Cause: a question to a mount that is at work ends after 5 s, even if its commit is advancing. The recall of a token, which plain writes get, goes on waiting then.
"""
import subprocess
import sys
import time

WRITER = """
import mmap, os, sys
file = os.open("next", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 20 << 20)
pages = mmap.mmap(file, 0)
pages[:] = os.urandom(len(pages))
print(flush=True), sys.stdin.read()
"""


def slow_down(method, _path, headers, forward):
    if method == "PUT" and int(headers.get("Content-Length", 0)) > 1 << 20:
        time.sleep(8)
    return forward()


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(slow_down))
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    try:
        (b / "next").rename(b / "file")
    except OSError as error:
        rig.expect(False, f"the rename gave {error.strerror}")
