"""A mapping shows no old byte after another mount's close, even if its own mount is cut off with tens of thousands of scattered pages dirty."""
import mmap
import os
import subprocess
import threading

from dirty_mappings import STALL

SIZE = 400 << 20


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    # It is started first, since closing its copy of the descriptor would write the pages back.
    shell = subprocess.Popen([*rig.host("a"), "sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    file = os.open(a / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, SIZE + 1)
    os.fsync(file)
    pages = mmap.mmap(file, 0)
    pages[:SIZE:8192] = b"y" * (SIZE // 8192)
    assert pages[SIZE] == 0
    shell.stdin.write(b"nft 'table ip cut { chain i { type filter hook input priority 0; iifname eth0 drop; }; }'; echo\n")
    shell.stdout.readline()
    (timer := threading.Timer(STALL, shell.stdin.write, [b"nft flush ruleset\n"])).start()
    with open(b / "file", "r+b") as there:
        os.pwrite(there.fileno(), b"x", SIZE)
    timer.cancel()
    shell.stdin.write(b"sleep 0.3; nft flush ruleset\n")
    rig.expect(pages[SIZE:] == b"x", "the mapping has the old byte")
