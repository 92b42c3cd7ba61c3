"""A program stores through a mapping, unmaps, syncs, closes and exits. In a fork that overtakes its mount's next PUT, its whole file counts as having lost writes.

Kind: wrong-answer
Cause: only the release shows that no mapping is left. Nobody waits for that, or for the PUT that ends the mark.
A possible fix: have a close take the file's pages away and end the mark, which the next fault would set again.
"""
import subprocess
import sys
import time

LINKER = """
import mmap, os
file = os.open("program", os.O_RDWR | os.O_CREAT, 0o644)
os.ftruncate(file, 5)
with mmap.mmap(file, 0) as pages:
    pages[:] = b"whole"
os.fsync(file), os.close(file)
"""


def slow_down(method, _path, _headers, forward):
    time.sleep(3 if method == "PUT" else 0)
    return forward()


def run(rig):
    rig.start(latency="5")
    subprocess.run([sys.executable, "-c", LINKER], cwd=rig.mount("a", env=rig.proxy(slow_down)), check=True)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    program = rig.mount("fork", url="s3://b/fork") / "program"
    assert program.read_bytes() == b"whole"
    try:
        program.chmod(0o755)
    except OSError as error:
        rig.expect(False, f"its chmod in the fork gave {error.strerror}")
