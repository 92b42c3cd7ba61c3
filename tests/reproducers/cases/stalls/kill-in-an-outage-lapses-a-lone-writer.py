"""An outage that outlasts the write lease counts against no mount, even one whose daemon is killed in it, and whose heirs cannot start until its end.

One that has been cut off alone for so long, and whose lock has gone to another, still lapses.
"""
import fcntl
import os
import signal
import time


def can_save(file):
    try:
        return os.write(file, b"x") and not os.fsync(file)
    except OSError:
        return False


def run(rig):
    rig.start()
    rig.tarn("create", "s3://b/lone", check=True)
    other, cut, lone = rig.mount("other"), rig.mount("cut", "--restart"), rig.mount("lone", "--restart", url="s3://b/lone")
    # No program can be started once the files are open, since it would wait to close its copies.
    (opened, tell), (is_cut, answer) = os.pipe(), os.pipe()
    if not (cutter := os.fork()):
        os.read(opened, 1)
        rig.cut("cut"), rig.cut("lone")
        os.write(answer, b"x")
        time.sleep(45)
        rig.heal("cut"), rig.heal("lone")
        os._exit(0)
    files = [os.open(mount / "file", os.O_CREAT | os.O_RDWR) for mount in (cut, lone)]
    for file in files:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert can_save(file)
    os.write(tell, b"x"), os.read(is_cut, 1)
    for name in "cut", "lone":
        os.kill(rig.pids[name], signal.SIGKILL)
    fcntl.flock(os.open(other / "file", os.O_RDWR), fcntl.LOCK_EX)
    os.waitpid(cutter, 0)
    rig.expect(not can_save(files[0]), "a mount saved under a lock that another had taken")
    rig.expect(can_save(files[1]), "the lone writer lapsed")
