"""While an outage keeps heirs from starting, each call has its own 40 s, even in a queue, and its program can be killed.

A change that still has time when the store returns succeeds, and a close that frees a lock is not failed.
"""
import fcntl
import os
import signal
import subprocess
import time

LOCKER = "import fcntl, os, sys; f = os.open(sys.argv[1], os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX); print(flush=True); input(); os.close(f)"


def run(rig):
    rig.start()
    mount = rig.mount("a", "--restart")
    (mount / "locked").touch()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    locker = subprocess.Popen(["python3", "-c", LOCKER, mount / "locked"], **pipes)
    changer = subprocess.Popen(["python3", "-c", "import os, sys; f = os.open(sys.argv[1], os.O_CREAT); os.fsync(f); print(flush=True); input(); os.utime(f, (7, 7))",
                                mount / "changed"], **pipes)
    locker.stdout.readline(), changer.stdout.readline()
    rig.control(down=True)
    os.kill(rig.pids["a"], signal.SIGKILL)
    began = time.monotonic()
    queued = [subprocess.Popen(["mkdir", mount / str(number)]) for number in range(5)]
    locker.stdin.write(b"\n")

    killed = subprocess.Popen(["stat", mount / "locked"])
    time.sleep(8)
    killed.kill()
    time.sleep(8)
    rig.expect(killed.poll() is not None, "a caller could not be killed")
    time.sleep(began + 30 - time.monotonic())
    rig.expect(all(call.poll() is None for call in queued), "a call ended within 30 s")
    changer.stdin.write(b"\n")
    time.sleep(began + 50 - time.monotonic())
    rig.expect(all(call.poll() for call in queued), "a call was still waiting after 50 s")

    rig.control(down=False)
    rig.expect(changer.wait() == 0 and (mount / "changed").stat().st_mtime == 7, "a change failed after only 20 s")
    rig.expect(locker.wait() == 0, "the close of a locked file failed")
    rig.expect(sorted(os.listdir(mount)) == ["changed", "locked"], "a call that had failed took effect")
    fcntl.lockf(os.open(mount / "locked", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
