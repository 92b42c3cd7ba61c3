"""A reader that copies a file under a shared lock, as with `shutil.copyfile`, publishes no half of a rewrite that was opened with "w+".

It opens the file after the rewrite has begun, and nobody maps anything.
"""
import subprocess

READER = """
import fcntl, os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
if not os.environ.get("CONTROL"):
    fcntl.flock(file, fcntl.LOCK_SH)
os.sendfile(os.memfd_create("copy"), file, 0, 100)
fcntl.flock(file, fcntl.LOCK_UN)
"""


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"old")
    reader = subprocess.Popen(["python3", "-c", "input()" + READER, a / "file"], stdin=subprocess.PIPE)
    with open(a / "file", "w+b", 0) as file:
        file.write(b"half")
        reader.communicate(b"\n")
        assert reader.returncode == 0
        seen = (b / "file").read_bytes()
        rig.expect(seen == b"old", f"another mount read {seen}")
