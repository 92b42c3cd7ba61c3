"""A daemon with `--rejoin` is stopped for half a minute while a run's mapping has thousands of dirty pages. The mount then takes a new run."""
import subprocess
import sys
import time

MAPPER = """
import mmap, os, signal, sys
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 20 << 20), os.fsync(file)
pages = mmap.mmap(file, 0)
pages[::4096] = b"y" * 5120
print(flush=True), sys.stdin.read()
"""


def run(rig):
    rig.start(latency="5")
    _, a = rig.mount("steward"), rig.mount("a", "--rejoin")
    mapper = subprocess.Popen([*rig.host("a"), rig.binary, "run", a, "--", sys.executable, "-c", MAPPER, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert mapper.stdout.readline()
    rig.pause("a")
    time.sleep(33)
    if rig.alive("a"):
        rig.resume("a")
    mapper.communicate()
    again = rig.tarn("run", a, "--", "touch", a / "again", prefix=rig.host("a"))
    rig.expect(again.returncode == 0, f"a new run said: {again.stderr.strip()}")
