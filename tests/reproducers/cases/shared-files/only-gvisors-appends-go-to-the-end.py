"""Under gVisor a write at the end that its program has last seen goes to that offset, though another mount has appended since. A large append goes to the end, whole."""
from sandboxes import start_sandbox

LARGE = 3 << 20
PROGRAM = f"""
import os
plain, log = os.open("file", os.O_WRONLY), os.open("file", os.O_WRONLY | os.O_APPEND)
os.write(log, b"first")
os.pwrite(plain, b"F", 3)
end = os.lseek(plain, 0, os.SEEK_END)
assert os.fstat(plain).st_size == end
print(), input()
os.write(plain, b"OUT")
assert os.write(log, b"x" * {LARGE}) == {LARGE}
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("old")
    program = start_sandbox(rig, "program", a, PROGRAM)
    assert program.stdout.readline()
    with open(b / "file", "a") as file:
        file.write("outsider")
    program.communicate("\n")
    found = (b / "file").read_text()
    rig.expect(program.returncode == 0 and found == "oldFirstOUTsider" + "x" * LARGE, f"the file has {len(found)} bytes, and begins with {found[:20]!r}")
