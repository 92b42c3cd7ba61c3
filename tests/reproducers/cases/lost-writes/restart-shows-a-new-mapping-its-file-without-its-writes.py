"""A kill loses a worker's write. Its server opens the file again and maps it, and so does a later program. The server is not shown the old bytes.

CONTROL=1 kills nothing.
"""
import os
import subprocess
import sys

from lost_extensions import kill_daemon, mount_with_table

WORKER = "import os; os.pwrite(os.open('table', os.O_RDWR), b'fresh', 0); print(flush=True), os.read(0, 1)"
SERVER = """
import mmap, os
with open("table", "rb") as table:
    print(table.read().decode(), flush=True)
input()
pages = mmap.mmap(os.open("table", os.O_RDWR), 5)
print(flush=True), input()
print(pages[:].decode(), flush=True)
"""


def start(program, point):
    return subprocess.Popen([sys.executable, "-c", program], cwd=point, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def run(rig):
    point = mount_with_table(rig)
    worker = start(WORKER, point)
    assert worker.stdout.readline()
    server = start(SERVER, point)
    assert server.stdout.readline() == b"fresh\n"
    if not os.environ.get("CONTROL"):
        kill_daemon(rig)
    worker.communicate()
    server.stdin.write(b"\n")
    if server.stdout.readline():
        rig.mapper(point / "table")()
        shown = server.communicate(b"\n")[0]
        rig.expect(shown != b"saved\n", "the server's mapping shows the file without the write")
