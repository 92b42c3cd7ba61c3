"""A mapping with many dirty pages on a paused mount shows no old byte after another mount's close, even if that was upgraded between the write and the close."""
import mmap
import os
import subprocess
import sys
import threading

from dirty_mappings import SIZE, STALL

WRITER = "import os, sys; input(); os.pwrite(file := os.open(sys.argv[1], os.O_WRONLY), b'x', int(sys.argv[2])); print(flush=True); input(); os.close(file); print(flush=True)"


def run(rig):
    rig.start(latency="2")
    b, a, place = rig.mount("b"), rig.mount("a"), SIZE - 4097
    with open(b / "file", "wb") as file:
        file.truncate(SIZE)
    # They are started first, since closing their copies of the descriptor would write the pages back.
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0, "env": rig.env}
    writer = subprocess.Popen([sys.executable, "-c", WRITER, b / "file", str(place)], **pipes)
    upgrader = subprocess.Popen(["sh", "-c", 'read _; exec "$0" upgrade "$1"', rig.binary, b], **pipes)
    waker = subprocess.Popen(["sh", "-c", f"read _; sleep 0.3; kill -CONT {rig.pids['a']}"], **pipes)
    pages = mmap.mmap(os.open(a / "file", os.O_RDWR), 0)
    pages[::4096] = b"y" * (SIZE // 4096)
    writer.stdin.write(b"\n")
    writer.stdout.readline()
    rig.pause("a")
    (timer := threading.Timer(STALL, waker.stdin.write, [b"\n"])).start()
    upgrader.communicate(b"\n")
    assert upgrader.returncode == 0
    writer.stdin.write(b"\n")
    assert writer.stdout.readline()
    if timer.is_alive():
        timer.cancel(), waker.stdin.write(b"\n")
    rig.expect(pages[place] == ord("x"), "the mapping has the old byte")
