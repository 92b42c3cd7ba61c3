"""A kill loses a worker's write, and its server has the file mapped. A later program's mapping does not bring the server pages without that write."""
import subprocess
import sys

from lost_extensions import kill_daemon, mount_with_table, rejoin, saved_bytes

WORKER = "import os, sys\nos.pwrite(os.open('table', os.O_RDWR), b'fresh', 0)\nprint(flush=True), sys.stdin.read()"


def run(rig):
    point = mount_with_table(rig)
    worker = subprocess.Popen([sys.executable, "-c", WORKER], cwd=point, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert worker.stdout.readline()
    server = rig.mapper(point / "table")
    assert server() == b"fresh"
    kill_daemon(rig)
    worker.communicate()
    rig.expect(rig.mapper(point / "table")() != b"saved", "a later program's mapping shows the file without the write")
    rig.expect(server() != b"saved", "the server's mapping shows the file without the write")
    rejoin(rig)
    rig.expect(saved_bytes(point / "table") == b"saved", "after the rejoin, a later program cannot read the saved bytes")
