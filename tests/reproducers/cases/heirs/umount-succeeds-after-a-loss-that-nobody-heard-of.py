"""A daemon with --restart is killed while a program has uncommitted writes. The program exits with 0, since an exit reports no error, and `tarn umount` then exits with 0 too.
No call has told anybody that the file is empty, and the only record of that has gone with the mount. `syncfs` in its place gives EIO.

Kind: broken-promise
Needs: one ordinary fault
Promise: 81 ("`tarn umount` succeeds only when all is saved"), and semantics.md: "Every write that was accepted is either saved or reported as lost".
Cause: `commit_all_and_leave` in crates/fs/src/lib.rs looks only at staged writes, and not at the losses that no fsync or `syncfs` has reported.
Fix: have the unmount go ahead, but fail and name those files, as after a lapse.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
