"""`make` builds an archive again that has a new file as empty, even if that file's writer called `fstat` between its last write and its close.

`tar` does not open a file whose size is 0, and so looks to the file system like `git status`.
"""
import subprocess
import sys
import time

JOB = "import os, sys; file = open(sys.argv[1], 'wb', 0); file.write(b'results'); os.fstat(file.fileno()); print(flush=True); sys.stdin.read(); file.close()"


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "Makefile").write_text("%.tar: %\n\ttar cf $@ $<\n")
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "data"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    subprocess.run(["make", "-C", b, "data.tar"], check=True)
    time.sleep(0.1)
    job.communicate()
    subprocess.run(["make", "-C", b, "data.tar"], check=True)
    rig.expect(b"results" in (b / "data.tar").read_bytes(), "make took an archive that lacks the file's bytes for up to date")
