"""On a mount that is cut off, a `write` at the end of a file returns within 40 s, even if another program's `sendfile` of that page begins meanwhile.

The write waits some seconds for its lease, and is then staged. It does not return until the kernel has dropped the page,
which the later `sendfile` keeps locked until it gives up.
"""
import subprocess
import sys

SENDER = "import os, sys, time; fd = os.open(sys.argv[1], 0); print(flush=True); input(); time.sleep(5); os.sendfile(os.memfd_create(''), fd, 0, 5000)"
WRITER = """
import os, sys, time
fd = os.open(sys.argv[1], os.O_RDWR)
os.sendfile(os.memfd_create(''), fd, 0, 5000)
print(flush=True), input()
began = time.monotonic()
try:
    os.pwrite(fd, b'more', 5000)
finally:
    print(time.monotonic() - began, flush=True)
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_bytes(b"x" * 5000)
    programs = [subprocess.Popen([sys.executable, "-c", source, b / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
                for source in (WRITER, SENDER)]
    for program in programs:
        program.stdout.readline()
    rig.cut("b")
    for program in programs:
        program.stdin.write(b"\n")
    waited = float(programs[0].stdout.readline())
    rig.heal("b")
    rig.expect(waited < 42, f"the write waited for {waited:.0f} s")
