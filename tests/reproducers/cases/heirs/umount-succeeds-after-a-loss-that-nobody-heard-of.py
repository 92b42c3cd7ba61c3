"""A daemon with --restart is killed while a program has uncommitted writes. The program exits with 0, since an exit reports no error. So `tarn umount` must fail."""
import os
import signal
import subprocess
import sys
import time

WRITER = "import os; os.write(os.open('result', os.O_WRONLY | os.O_CREAT), b'work'); print(flush=True); input()"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    program = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    program.stdout.readline()
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    program.communicate(b"\n", timeout=60)
    statuses = program.returncode, rig.umount("a").returncode
    saved = (rig.mount("b") / "result").read_bytes()
    rig.expect(any(statuses) or saved == b"work", f"the program and `tarn umount` both exited with 0, but the file holds {saved}")
