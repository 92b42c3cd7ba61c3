"""A rename commits the stores to its file's mapping, even if `tarn upgrade` comes between its lookups and the rename itself."""
import os
import subprocess
import sys
import time

SAVER = """
import mmap, os, sys
here, there = sys.argv[1:]
os.mkdir(here)
while True:
    with open(f"{here}/tmp", "w+b") as file:
        file.truncate(5)
        os.fsync(file)
        with mmap.mmap(file.fileno(), 0) as pages:
            pages[:] = b"fresh"
            os.rename(f"{here}/tmp", f"{here}/file")
            if open(f"{there}/file", "rb").read() != b"fresh":
                os.fsync(os.open(here, os.O_RDONLY))
                os.write(1, f"{there}/file\\n".encode())
                input()
"""


def run(rig):
    rig.start(latency="0-1")
    b, a = rig.mount("b"), rig.mount("a")
    caught = rig.home / "caught"
    with open(caught, "a") as output:
        savers = [subprocess.Popen([sys.executable, "-c", SAVER, a / f"{number}", b / f"{number}"], stdin=subprocess.PIPE, stdout=output) for number in range(8)]
    end = time.monotonic() + 20
    while time.monotonic() < end and not caught.read_text():
        if not os.environ.get("CONTROL"):
            rig.tarn("upgrade", a, check=True)
        time.sleep(0.1)
    assert all(saver.poll() is None for saver in savers), "a call has failed"
    rig.kill("a")
    for path in caught.read_text().split():
        found = (b / path).read_bytes()
        rig.expect(found == b"fresh", f"after a rename over a saved file, an fsync of its directory and a crash, it holds {found}")
