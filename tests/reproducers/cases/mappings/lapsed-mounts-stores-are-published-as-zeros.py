"""If a mount lapses with stores in a mapping, another mount's rename does not publish the file without them, and its chmod does not expose what they overwrote."""
import contextlib
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


MAPPER = """
import mmap, os, sys
files = [os.open(path, os.O_RDWR) for path in sys.argv[1:]]
for file in files[:]:
    if os.environ.get("CONTROL") == "1":
        os.write(file, b"output")
    else:
        files.append(mmap.mmap(file, 0))
        files[-1][:] = b"output"
print(flush=True), sys.stdin.read()
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for name, old in ("report", b"secret"), ("new", bytes(6)), ("final", b"saved"):
        (b / name).write_bytes(old)
        (b / name).chmod(0o600)
    writer = subprocess.Popen(["python3", "-c", MAPPER, a / "report", a / "new"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.pause("a")
    with contextlib.suppress(OSError):
        (b / "new").rename(b / "final")
    with contextlib.suppress(OSError):
        (b / "report").chmod(0o644)
        rig.expect((b / "report").read_bytes() != b"secret", "a chmod exposed the overwritten secret")
    found = (b / "final").read_bytes()
    rig.expect(found in (b"saved", b"output"), f"a rename replaced a saved file with {found}")
