"""If two mounts each write a part of a file and the first lapses, the second one's rename does not publish it without the first part."""
import contextlib
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'first '); print(flush=True); sys.stdin.read()"


def write_second_part(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"second", 6)


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("saved"), (b / "next").write_bytes(bytes(12))
    if CONTROL:
        write_second_part(b / "next")
    writer = subprocess.Popen(["python3", "-c", WRITER, a / "next"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.pause("a")
    if not CONTROL:
        write_second_part(b / "next")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_bytes()
    rig.expect(found in (b"saved", b"first second"), f"the rename replaced a saved file with {found}")
