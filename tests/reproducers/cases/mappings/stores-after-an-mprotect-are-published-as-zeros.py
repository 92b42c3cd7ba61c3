"""Another mount's rename waits for a stalled mount's stores, even if their mapping was read-only until an `mprotect`."""
import contextlib
import subprocess
import time

MAPPER = """
import ctypes, mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
start, mprotect = ctypes.byref(ctypes.c_char.from_buffer(pages)), ctypes.CDLL(None).mprotect
assert mprotect(start, 1, mmap.PROT_READ) == 0 and pages[0] == 0
assert mprotect(start, 1, mmap.PROT_READ | mmap.PROT_WRITE) == 0
pages[:] = b"output"
print(flush=True), sys.stdin.read()
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "new").write_bytes(bytes(6)), (b / "final").write_bytes(b"saved")
    writer = subprocess.Popen(["python3", "-c", MAPPER, a / "new"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    time.sleep(0.5)
    rig.pause("a")
    with contextlib.suppress(OSError):
        (b / "new").rename(b / "final")
    found = (b / "final").read_bytes()
    rig.expect(found in (b"saved", b"output"), f"a rename replaced a saved file with {found}")
