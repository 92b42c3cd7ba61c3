"""Another program's `chmod` publishes no part of a rewrite, even if the thread that wrote that part has ended. The writer's own still commits it."""
import os
import subprocess
import sys
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    # It starts before the open, since its `exec` would close a duplicate.
    other = subprocess.Popen([sys.executable, "-c", "import os; os.chmod(input(), 0o600)"], stdin=subprocess.PIPE, text=True)
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    worker = threading.Thread(target=os.write, args=(file, b"new"))
    worker.start(), worker.join()
    while os.path.exists(f"/proc/self/task/{worker.native_id}"):
        time.sleep(0.01)
    other.communicate(f"{a / 'file'}\n")
    rig.expect((b / "file").read_bytes() == b"old", "another program's chmod has published an unfinished rewrite")
    os.utime(file, (7, 7))
    rig.expect((b / "file").read_bytes() == b"new", "the time that the writer set describes the old bytes")
    os.close(file)
