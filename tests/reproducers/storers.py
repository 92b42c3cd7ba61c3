"""A program that maps a file, in a process of its own, since its calls and its forks may wait for a stalled mount."""
import subprocess
import sys

PROGRAM = """
import mmap, os, sys
pages = mmap.mmap(file := os.open(sys.argv[1], os.O_RDWR), 0)
for line in sys.stdin:
    exec(line)
    print(flush=True)
"""


class Storer:
    def __init__(self, path):
        self.process = subprocess.Popen([sys.executable, "-c", PROGRAM, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def begin(self, line):
        """Has it run `line`, in which `file` is its descriptor and `pages` its mapping."""
        self.process.stdin.write(f"{line}\n".encode())

    def has_succeeded(self):
        return bool(self.process.stdout.readline())

    def do(self, line):
        self.begin(line)
        assert self.has_succeeded(), line
