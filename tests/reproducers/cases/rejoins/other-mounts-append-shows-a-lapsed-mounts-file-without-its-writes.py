"""A lapse loses a server's write, and another mount appends to that file. The server is not shown the file without its write, since `--rejoin` does not end that lapse."""
import contextlib
import subprocess
import sys
import time

WRITER = "import os, sys; os.write(os.open('table', os.O_WRONLY), b'lost'); print(flush=True), sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--rejoin")
    (a / "table").write_bytes(b"first"), (a / "table").write_bytes(b"saved")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    rig.pause("a"), time.sleep(34), rig.resume("a")
    writer.communicate()
    (a / "table").stat()
    subprocess.run(["sh", "-c", "printf + >>table"], cwd=b, check=True)
    with contextlib.suppress(OSError):
        rig.expect(False, f"it read {(a / 'table').read_bytes()}")
