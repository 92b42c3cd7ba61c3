"""A file that is filled through a mapping and renamed over another is published with its stores, and keeps them in a crash.

The controls fill the file with `write`, and with a mapping and `msync`. None closes it before the rename.
"""
import subprocess
import sys

SIZE = 4096
SAVE = f"""
import mmap, os, sys
path, how = sys.argv[1:]
fd = os.open(path + ".new", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, {SIZE})
pages = mmap.mmap(fd, 0)
if how == "write":
    os.write(fd, b"n" * {SIZE})
else:
    pages[:] = b"n" * {SIZE}
if how == "msync":
    pages.flush()
os.rename(path + ".new", path)
os.fsync(os.open(os.path.dirname(path), os.O_RDONLY))
print(flush=True)
input()
"""


def run(rig):
    rig.start()
    b = rig.mount("b")
    for how in "write", "msync", "stores":
        a = rig.mount(how)
        (a / "file").write_bytes(b"o" * SIZE)
        saver = subprocess.Popen([sys.executable, "-c", SAVE, a / "file", how], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert saver.stdout.readline()
        seen = (b / "file").read_bytes()
        rig.kill(how)
        left = (b / "file").read_bytes()
        assert how == "stores" or seen == left == b"n" * SIZE, "a control failed"
        rig.expect(0 not in seen, "another mount read zeros after the rename")
        rig.expect(0 not in left, "after a crash the file had neither its old bytes nor its new ones")
