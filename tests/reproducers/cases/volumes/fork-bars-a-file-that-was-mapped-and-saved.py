"""A program stores through a mapping, unmaps, syncs, closes and exits. In a fork that overtakes its mount's next PUT, the file is whole, and can be made executable."""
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
